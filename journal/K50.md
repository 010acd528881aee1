# K50: the dashboard mislabels and mismatches channels

**Found by** a model reviewer, in a browser.

| symptom | cause | fix |
| --- | --- | --- |
| No warning for 1,008 ticks after the ledger died | `is_synced` followed only the last heartbeat | [K95](K95.md) |
| A closing channel was "active" | A channel whose close waits for HTLCs still has `is_active`, which took precedence | The state takes precedence |
| The filter `1` matched nearly every row | It was a substring of other scids and of node ids | A filter that equals an scid selects that channel and its peer |

**Cost.** The filter no longer finds an alias that equals one of the node's scids.

**Test.** `scripts/check_dashboard.cjs` checks all three in Chromium against real nodes. CI does not run it.
