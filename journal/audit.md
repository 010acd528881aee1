# What the audit reads

## Problem

The audit has to find a single wrong msat among millions of payments, take less time than the run, and still work when
some nodes have lost their history.

## Options

| Option | Verdict |
| --- | --- |
| Join every node's forward history into routes | Not built. It needs several records per row, and history is bounded and disappears with a disk |
| Recompute each fee from the topology | Not built. It needs each attempt's route, and repeats the fee logic that it should check |
| Double entry: senders' results, receivers' invoices, nodes' totals, both ends' balances, and the ledger | Chosen |

A balance comes from signed proofs, and the other figures come from separate records, so a fee that is credited twice
breaks a node's equation or the network's sum. Two errors that cancel exactly at one node would pass. The peaks of
promise 4 and the late failures of promise 2 are the nodes' own counters; the simulator's checker sees the state itself.

## Lost history

Skipping the balance check in any run with a lost disk would make the hardest runs the least checked. Instead, the set of
affected nodes comes from the scenario's faults, never from a node's claim. An affected node's fee totals are lower
bounds, so its balance is checked from below. An unknown row takes its outcome from the receiver. Everyone else stays
exact, and a test moves 1 msat each way across each channel of an affected node and expects a violation. In a simulated
run with 40 faults of all six kinds on 30 nodes, 23 balances were exact and 1 of 3,170 results was unknown.

## Registrations

"No ledger transaction in the run" is too strict for promise 6, because an unpaid holder of a preimage registers it
during an outage: that run had 8 registrations. The audit bounds them by the preimages that receivers could have revealed
and prints the count. That bound is loose in a run with many settled payments, so a mass-expiry result should quote the
count.
