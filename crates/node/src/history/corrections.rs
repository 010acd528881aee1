//! Completes the totals of headers that were written during a transient read error.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use sablewire_api::ForwardTotals;
use sablewire_store::files;

use super::{
    content::read_content,
    header::Corrections,
    index::{SegmentIndex, ignore_damage},
    layout::list_files,
    segment::{Segment, get_segment_path, list_segments, read_header, read_segment},
    summary::Summary,
};
use crate::frame::encode_frame;

/// Of a segment that retention has removed before all its events were counted, and of the header that followed it.
const UNCOUNTED_SUFFIX: &str = ".uncounted1";

fn get_uncounted_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format!("{first_index:020}{UNCOUNTED_SUFFIX}"))
}

/// Call it before retention removes the segment `first_index`. Keeps it for [`find_corrections`] if the newest header may omit
/// some of its events, and deletes the files that no correction needs any more.
pub fn keep_uncounted_segment(directory: &Path, first_index: u64) -> io::Result<()> {
    let mut later_headers = (list_segments(directory)?.into_iter().filter(|index| *index > first_index))
        .filter_map(|index| Some((index, read_header(directory, index).ok()?)));
    let Some(next) = later_headers.next() else { return Ok(()) };
    let newest = later_headers.next_back().unwrap_or_else(|| next.clone());
    let count_omitted = |index: u64, summary: &Summary| {
        index.saturating_sub(apply_corrections(&newest.1.corrections, index, summary.clone()).total.get_count(None))
    };
    if count_omitted(newest.0, &newest.1.summary) == 0 {
        let mut indices = list_files(directory, UNCOUNTED_SUFFIX)?.into_iter();
        return indices.try_for_each(|index| fs::remove_file(get_uncounted_path(directory, index)));
    }
    let header = read_segment(directory, first_index)?.header;
    if count_omitted(next.0, &next.1.summary) <= header.map_or(0, |header| count_omitted(first_index, &header.summary))
    {
        return Ok(());
    }
    files::replace_private_file(&get_uncounted_path(directory, next.0), &encode_frame(&next.1))?;
    let path = get_uncounted_path(directory, first_index);
    _ = fs::remove_file(&path);
    files::link_or_copy_file(&get_segment_path(directory, first_index), &path)
}

/// Returns the files of [`keep_uncounted_segment`] that precede the segments of `index`.
fn read_uncounted_segments(index: &SegmentIndex) -> io::Result<BTreeMap<u64, Segment>> {
    let indices = list_files(&index.directory, UNCOUNTED_SUFFIX)?.into_iter();
    let read_file = |first_index| {
        let content = read_content(&get_uncounted_path(&index.directory, first_index)).ok()?;
        Some((first_index, Segment::decode(first_index, &content)))
    };
    Ok(indices.filter(|first_index| Some(first_index) < index.first_indices.first()).filter_map(read_file).collect())
}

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
    let uncounted = read_uncounted_segments(index)?;
    let first_indices = Vec::from_iter(uncounted.keys().chain(&index.first_indices).copied());
    for (segment_index, &first_index) in first_indices.iter().enumerate() {
        let header = match uncounted.get(&first_index) {
            Some(segment) => segment.header.clone(),
            None => ignore_damage(index.read_header(segment_index - uncounted.len()))?,
        };
        let Some(header) = header else { continue };
        let mut summary = apply_corrections(&corrections, first_index, header.summary);
        let event_count = summary.total.get_count(None);
        if let Some((start, mut recount)) = previous
            && recount.total.get_count(None).saturating_add(first_index - first_indices[start]) > event_count
        {
            for earlier_index in start..segment_index {
                let events = match uncounted.get(&first_indices[earlier_index]) {
                    Some(segment) => segment.events.clone(),
                    None => index.read_segment(earlier_index - uncounted.len())?.0.events,
                };
                let end_index = first_indices[earlier_index + 1];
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
