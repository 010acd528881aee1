//! Completes the totals of headers that were written during a transient read error.

use std::io;

use sablewire_api::ForwardTotals;

use super::{
    header::Corrections,
    index::{SegmentIndex, ignore_damage},
    summary::Summary,
};

/// Returns the corrected `summary` of the segment that starts at `first_index`.
pub fn apply_corrections(corrections: &Corrections, first_index: u64, mut summary: Summary) -> Summary {
    for (_, correction) in corrections.range(..=first_index) {
        summary.combine_totals(correction, ForwardTotals::saturating_add);
    }
    summary
}

/// Returns the corrections of the newest header, and those for the readable events that it still omits.
pub fn find_corrections(index: &SegmentIndex) -> io::Result<Corrections> {
    let mut corrections = Corrections::new();
    if let Some(&first_index) = index.first_indices.last()
        && let Some(header) = ignore_damage(index.read_header(index.first_indices.len() - 1))?
    {
        corrections = header.corrections;
        if apply_corrections(&corrections, first_index, header.summary).total.get_count(None) >= first_index {
            return Ok(corrections);
        }
    }
    let mut previous: Option<(usize, Summary)> = None;
    for (segment_index, &first_index) in index.first_indices.iter().enumerate() {
        let Some(header) = ignore_damage(index.read_header(segment_index))? else { continue };
        let mut summary = apply_corrections(&corrections, first_index, header.summary);
        let event_count = summary.total.get_count(None);
        if let Some((start, mut recount)) = previous
            && recount.total.get_count(None).saturating_add(first_index - index.first_indices[start]) > event_count
        {
            for earlier_index in start..segment_index {
                let events = index.read_segment(earlier_index)?.0.events;
                let end_index = index.first_indices[earlier_index + 1];
                recount.add_events(&events[..events.partition_point(|event| event.index < end_index)]);
            }
            if recount.total.get_count(None) > event_count {
                let correction = corrections.entry(first_index).or_default();
                correction.combine_totals(&recount, ForwardTotals::saturating_add);
                correction.combine_totals(&summary, ForwardTotals::saturating_sub);
                correction.channels.retain(|channel| (channel.incoming, channel.outgoing) != Default::default());
                summary = recount;
            }
        }
        previous = Some((segment_index, summary));
    }
    Ok(corrections)
}
