//! Completes the totals of headers that were written while forwards were unreadable or missing.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use sablewire_api::ForwardTotals;
use sablewire_store::files;

use super::{
    content::read_content,
    header::{Corrections, Header},
    index::{SegmentIndex, ignore_damage},
    layout::list_files,
    segment::{Segment, get_segment_path, list_segments, read_header, read_segment},
    summary::Summary,
};
use crate::frame::encode_frame;

/// Of a segment that retention has removed before all its events were counted, and of the header that followed it.
const UNCOUNTED_SUFFIX: &str = ".uncounted1";
/// Bounds the recounts of headers that another header's correction already seems to complete.
const MAX_VERIFICATION_COUNT: usize = 32;

/// All that the `summary` of a header omits, by the first index of the first segment to which that applies.
type TotalCorrections = BTreeMap<u64, Summary>;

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
    if count_omitted(next.0, &next.1.summary) == header.map_or(0, |header| count_omitted(first_index, &header.summary))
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
pub fn apply_corrections(corrections: &Corrections, first_index: u64, summary: Summary) -> Summary {
    corrections.range(..=first_index).fold(summary, |summary, (_, correction)| add_totals(summary, correction))
}

fn add_totals(mut summary: Summary, other: &Summary) -> Summary {
    summary.combine_totals(other, ForwardTotals::saturating_add);
    summary
}

/// Returns the correction that raises each total of `other` to that of `summary`.
fn subtract_totals(summary: &Summary, other: &Summary) -> Summary {
    let mut difference = add_totals(Summary::default(), summary);
    difference.combine_totals(other, ForwardTotals::saturating_sub);
    difference.channels.retain(|channel| (channel.incoming, channel.outgoing) != Default::default());
    difference
}

fn count_events(summary: &Summary) -> u64 {
    summary.total.get_count(None)
}

/// The corrected summaries of the headers of `index`.
pub struct HeaderTotals<'a> {
    index: &'a SegmentIndex,
    /// A cache of [`recount_headers`].
    total_corrections: OnceCell<TotalCorrections>,
}

impl<'a> HeaderTotals<'a> {
    pub fn new(index: &'a SegmentIndex) -> Self {
        Self { index, total_corrections: OnceCell::new() }
    }

    /// `header` is that of the segment `first_index`.
    pub fn compute_summary(&self, first_index: u64, header: Header) -> io::Result<Summary> {
        let summary = apply_corrections(&header.corrections, first_index, header.summary.clone());
        if count_events(&summary) >= first_index {
            return Ok(summary);
        }
        if self.total_corrections.get().is_none() {
            _ = self.total_corrections.set(recount_headers(self.index)?);
        }
        let correction = self.total_corrections.get().and_then(|all| all.range(..=first_index).next_back());
        Ok(correction.map_or(summary, |(_, correction)| add_totals(header.summary, correction)))
    }
}

fn read_newest_header(index: &SegmentIndex) -> io::Result<Option<(u64, Header)>> {
    let Some(&first_index) = index.first_indices.last() else { return Ok(None) };
    Ok(ignore_damage(index.read_header(index.first_indices.len() - 1))?.map(|header| (first_index, header)))
}

/// Returns the corrections for a header that continues the newest intact one of `index`.
pub fn find_corrections(index: &SegmentIndex) -> io::Result<Corrections> {
    if let Some((first_index, Header { summary, corrections, .. })) = read_newest_header(index)?
        && count_events(&apply_corrections(&corrections, first_index, summary)) >= first_index
    {
        return Ok(corrections);
    }
    let (mut corrections, mut sum) = (Corrections::new(), Summary::default());
    for (first_index, total_correction) in recount_headers(index)? {
        // No stored correction is negative.
        if subtract_totals(&sum, &total_correction) != Summary::default() {
            (corrections, sum) = Default::default();
        }
        corrections.insert(first_index, subtract_totals(&total_correction, &sum));
        sum = total_correction;
    }
    Ok(corrections)
}

/// A header continues the newest one that existed at its creation. After a repair, that need not be the preceding one, so
/// another header's correction may repeat events that this one has. A recount therefore outranks it.
fn recount_headers(index: &SegmentIndex) -> io::Result<TotalCorrections> {
    let newest_corrections = read_newest_header(index)?.map(|(_, header)| header.corrections).unwrap_or_default();
    let uncounted = read_uncounted_segments(index)?;
    let first_indices = Vec::from_iter(uncounted.keys().chain(&index.first_indices).copied());
    let (mut total_corrections, mut correction) = (TotalCorrections::new(), Summary::default());
    // The segment index, the corrected summary and the uncorrected event count of the preceding header.
    let mut previous: Option<(usize, Summary, u64)> = None;
    let mut verification_count = 0;
    for (segment_index, &first_index) in first_indices.iter().enumerate() {
        let header = match uncounted.get(&first_index) {
            Some(segment) => segment.header.clone(),
            None => ignore_damage(index.read_header(segment_index - uncounted.len()))?,
        };
        let Some(Header { summary: stored, corrections, .. }) = header else { continue };
        let add_interval = |start: usize, count: u64| count.saturating_add(first_index - first_indices[start]);
        let may_continue_previous =
            previous.as_ref().is_some_and(|(start, _, count)| count_events(&stored) <= add_interval(*start, *count));
        let mut summary = apply_corrections(&corrections, first_index, stored.clone());
        let own_count = count_events(&summary);
        let continued = may_continue_previous.then(|| add_totals(stored.clone(), &correction));
        for estimate in
            continued.into_iter().chain([apply_corrections(&newest_corrections, first_index, stored.clone())])
        {
            if (count_events(&summary) + 1..=first_index).contains(&count_events(&estimate)) {
                summary = estimate;
            }
        }
        if let Some((start, mut recount, _)) = previous
            && let max_count = add_interval(start, count_events(&recount))
            && max_count > own_count
            && (max_count > count_events(&summary) || verification_count < MAX_VERIFICATION_COUNT)
        {
            verification_count += usize::from(max_count <= count_events(&summary));
            for earlier_index in start..segment_index {
                let events = match uncounted.get(&first_indices[earlier_index]) {
                    Some(segment) => segment.events.clone(),
                    None => index.read_segment(earlier_index - uncounted.len())?.0.events,
                };
                let end_index = first_indices[earlier_index + 1];
                recount.add_events(&events[..events.partition_point(|event| event.index < end_index)]);
            }
            if count_events(&recount) >= count_events(&summary) {
                summary = recount;
            }
        }
        let new_correction = subtract_totals(&summary, &stored);
        if new_correction != correction {
            total_corrections.insert(first_index, new_correction.clone());
        }
        previous = Some((segment_index, add_totals(stored.clone(), &new_correction), count_events(&stored)));
        correction = new_correction;
    }
    Ok(total_corrections)
}
