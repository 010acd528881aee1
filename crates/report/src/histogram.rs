//! Exact percentiles, in memory that follows the number of distinct values.

use std::collections::HashMap;

#[derive(Clone, Debug, Default)]
pub(crate) struct Histogram(HashMap<u64, u64, foldhash::fast::RandomState>);

impl Histogram {
    pub fn add_value(&mut self, value: u64) {
        *self.0.entry(value).or_default() += 1;
    }

    pub fn add_histogram(&mut self, other: &Self) {
        other.0.iter().for_each(|(value, count)| *self.0.entry(*value).or_default() += count);
    }

    pub fn count_values_from(&self, minimum: u64) -> u64 {
        self.0.iter().filter(|(value, _)| **value >= minimum).map(|(_, count)| count).sum()
    }

    /// Returns nearest-rank percentiles, or `None` without values.
    pub fn find_percentiles<const N: usize>(&self, percentages: [u64; N]) -> Option<[u64; N]> {
        let mut ranks: Vec<_> = self.0.iter().map(|(value, count)| (*value, *count)).collect();
        ranks.sort_unstable();
        (1..ranks.len()).for_each(|index| ranks[index].1 += ranks[index - 1].1);
        let &(_, value_count) = ranks.last()?;
        let find_value = |rank: u64| ranks[ranks.partition_point(|(_, last_rank)| *last_rank < rank)].0;
        Some(percentages.map(|percentage| find_value((value_count * percentage).div_ceil(100))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::get_percentile;

    #[test]
    fn percentiles_are_those_of_the_sorted_values() {
        let (mut histogram, mut values) = (Histogram::default(), Vec::new());
        assert_eq!(histogram.find_percentiles([50]), None);
        for value in (0..300_u64).map(|index| index * index % 37) {
            histogram.add_value(value);
            values.insert(values.partition_point(|other| *other < value), value);
            let expected = [1, 50, 99, 100].map(|percentage| get_percentile(&values, percentage));
            assert_eq!(histogram.find_percentiles([1, 50, 99, 100]), Some(expected));
        }
    }
}
