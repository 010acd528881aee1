//! Merges sorted sequences.

/// Merges `sources`, each sorted by `get_key`. Of items with equal keys, only that of the first source is returned.
pub fn merge_sorted<T, K: Ord>(
    sources: impl IntoIterator<Item = impl Iterator<Item = T>>,
    get_key: impl Fn(&T) -> K,
) -> impl Iterator<Item = T> {
    let mut sources: Vec<_> = sources.into_iter().map(Iterator::peekable).collect();
    std::iter::from_fn(move || {
        let min_key = sources.iter_mut().filter_map(|source| source.peek().map(&get_key)).min()?;
        sources.iter_mut().filter_map(|source| source.next_if(|item| get_key(item) == min_key)).reduce(|first, _| first)
    })
}
