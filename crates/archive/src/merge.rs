//! Merges sorted sequences.

use crate::block::Record;

/// Ranks the value of a record. Of two records with one index, that with the higher rank is the later version.
pub type RankVersion = fn(&[u8]) -> u8;

/// Merges `sources`, each sorted by `get_key`. Of items with equal keys, only that of the first source is returned.
pub fn merge_sorted<T, K: Ord>(
    sources: impl IntoIterator<Item = impl Iterator<Item = T>>,
    get_key: impl Fn(&T) -> K,
) -> impl Iterator<Item = T> {
    merge_with_choice(sources, get_key, |first, _| first)
}

/// Merges `sources` by index, and returns the latest version of each record.
pub(crate) fn merge_records(
    sources: impl IntoIterator<Item = impl Iterator<Item = Record>>,
    rank_version: RankVersion,
) -> impl Iterator<Item = Record> {
    let choose_item =
        move |first, other| std::cmp::max_by_key(first, other, |record: &Record| rank_version(&record.value));
    merge_with_choice(sources, |record| record.index, choose_item)
}

fn merge_with_choice<T, K: Ord>(
    sources: impl IntoIterator<Item = impl Iterator<Item = T>>,
    get_key: impl Fn(&T) -> K,
    choose_item: impl Fn(T, T) -> T,
) -> impl Iterator<Item = T> {
    let mut sources: Vec<_> = sources.into_iter().map(Iterator::peekable).collect();
    std::iter::from_fn(move || {
        let min_key = sources.iter_mut().filter_map(|source| source.peek().map(&get_key)).min()?;
        sources.iter_mut().filter_map(|source| source.next_if(|item| get_key(item) == min_key)).reduce(&choose_item)
    })
}
