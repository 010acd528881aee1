//! Times as people read and type them.

use chrono::{DateTime, NaiveDate, NaiveTime, SecondsFormat};
use sablewire_proto::Timestamp;

/// Returns the time in RFC 3339 and UTC, or an empty string beyond the year 262,142.
pub fn format_date(time: Timestamp) -> String {
    let date = time.0.try_into().ok().and_then(DateTime::from_timestamp_millis);
    date.map(|date| date.to_rfc3339_opts(SecondsFormat::Millis, true)).unwrap_or_default()
}

/// Parses a time in RFC 3339, or a day, which starts at midnight UTC.
pub fn parse_date(text: &str) -> Result<Timestamp, &'static str> {
    let day = text.parse::<NaiveDate>().map(|day| day.and_time(NaiveTime::MIN).and_utc());
    let date = day.or_else(|_| DateTime::parse_from_rfc3339(text).map(|date| date.to_utc()));
    let time_ms = date.ok().and_then(|date| date.timestamp_millis().try_into().ok());
    time_ms.map(Timestamp).ok_or("expected a date from 1970 on, such as 2027-01-31 or 2027-01-31T08:00:00+01:00")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_date_accepts_days_offsets_and_the_output_of_format_date() {
        let time = Timestamp(1_798_761_600_000);
        assert_eq!(format_date(time), "2027-01-01T00:00:00.000Z");
        for text in ["2027-01-01", "2027-01-01T01:00:00+01:00", &format_date(time)] {
            assert_eq!(parse_date(text), Ok(time), "{text}");
        }
        for text in ["", "1969-12-31", "27-01-01", "2027-02-30", "2027-01-01T00:00:00", "1798761600000"] {
            assert!(parse_date(text).is_err(), "{text}");
        }
        assert_eq!(format_date(Timestamp(u64::MAX)), "");
    }
}
