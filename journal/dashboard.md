# The dashboard's charts, tables and lists

**Problem.** The page sampled lifetime totals and drew their differences, so it began empty, knew only 60 s, and drew a line across
an outage. It replaced every element each second, which lost the keyboard's focus and the refusal that was being read.

## Charts

They now read the forward history, through `GET /v1/fees/series`. That needs no new stored data, is exact after a restart, and works for
one channel too. An interval is the difference of two cumulative bounds, as a fee report is. An interval that touches compacted or
unreadable history falls back to that report. The tests compare the two on damaged, compacted and clock-stepped histories.

`operator_commands`, 10 million forwards over 29 days, medians. The 32 cores were shared with other jobs, more heavily in the first row, so
the ratio is only rough.

| | 24 hours | 30 days |
| --- | ---: | ---: |
| One thread | 125 ms | 194 ms |
| Four threads | 43 ms | 56 ms; 52 to 84 in two more runs |

Each bound decodes one segment of 16,000 forwards. Hourly totals on disk would remove that, but are a new format that recovery and the
standby would have to repair. After its first request the page asks only for the newest three intervals.

## The page

- A function of 25 lines updates the existing elements, so there is no framework and no build step. It matches by position, so a
  table keeps its order while the pointer, the focus or a dialog is on it. Otherwise Enter could open another channel than the one chosen.
- A jam's refusals are nearly all alike, so the list groups them. It reloads only on request.
- The attacked channel's success rate was 17% in the check's jam, while every honest payment settled. The alert therefore also shows the
  rate without its main source.
- A slow jam pays most of its fees for HTLCs that are still pending, so the alert counts those too. Its figure equalled the rise of the
  hub's balance in the attacker's channel, 166,740 msat.
- Ten columns do not fit 390 px, so rows become cards below 1,150 px. The static reports scroll their tables instead.

## Lists of invoices and payments

A binary search by time would be wrong after a step of the clock, so a filter scans, 8,192 entries for each page, which take 5 ms of the driver.
A status skips the archives that cannot hold it, and `start_ms` the segments that end before it. Segments have no earliest time, so
`end_ms` skips nothing: a command that matches none of a million invoices reads 122 pages.

## The benchmark

`operator_commands` had failed at its first assertion since queries ignore the forwards that the WAL has not counted. CI does not run it.
