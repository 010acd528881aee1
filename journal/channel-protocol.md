# Channel protocol

The starting design gave each direction one writer, with signed proofs and releases. Working it out in code changed five
things. None of these was measured alone; each is argued from the unit costs (verify about 40 µs, sign about 10 µs, a
message about 40 µs).

## A release names a sequence

The first design embedded the payer-signed proof header in each release. The payer would have had to verify its own old
signature, or keep old headers, for every failure. The header's purpose was to stop a release from voiding proofs wrongly.
But a release is signed by the payee and only ever voids the payee's claims, so a false sequence harms its author alone.
Naming the sequence saves one verification per failure.

One case did need care. A payee with a stale disk holds only proofs older than its own newest release, and a cheating
payer could submit that release to void them all. So a void proof keeps its `transferred`, which only grows, and loses only
its HTLCs.

## Acknowledgements are implicit

Options for retransmission:

1. Acknowledge every update: one more message per proof, about a fifth more CPU per hop.
2. No log: on reconnection send only the newest proof. Rejected, because the payee cannot tell which omitted HTLCs were
   settled, and "a settle overrides a release" needs that.
3. Keep a log and let fulfills and releases acknowledge it. A ping after 500 ms covers held HTLCs, and doubles as the test
   for an unresponsive peer.

We use 3. Option 2 remains as the path after a data loss, where the outcome is reported as unknown.

## Own signatures are not stored

Ed25519 is deterministic. Storing only the content lets a hub sign on worker threads after the write, and verification needs
only the header and the peer's key, so it also runs before the switch sees the message. The switch does no public-key work
when it forwards.

## A restart may be a stale disk

The first plan handled a stale disk only after a peer had proven it. That is too late. Suppose the upstream peer never got
an acknowledgement and simply retransmits an add. The node, restored from a backup, sees a new add whose outgoing peer is
not connected yet, and fails it, while the outgoing HTLC from before the loss can still be claimed. So every add that was
signed before the connection began waits until its outgoing channel is reestablished. After an ordinary restart this costs
milliseconds, and turns what would have been refusals into forwards.

A payee that only ever received has signed nothing, so nothing can prove its loss. Accepting any gap would let a cheater
skip the validation of removals. The rule is that an unproven gap must pay for every omitted HTLC that is not failed.

## The WAL stores values, not inputs

Logging inputs and running the logic again at recovery makes the result depend on the configuration, the clock and the code
version. Logging one event type per state change needs a replay branch for each. Instead, channel changes are events,
because a proof can have thousands of HTLCs, and everything else is written as the entry's new value. The only way to
mutate an entry marks it as changed, so a change cannot be left out of the record.

## Settles lost with a disk

Two of the first three runs of `experiment random-faults` (1,000 faults each) had payments that the sender saw settled and the
receiver never got. In the cases that we traced, a node on the route lost its disk with a settle unsent, and the payee's
registration did not reach the ledger before the expiry; in one run the ledger was isolated for just that time.

- At 25 ms per tick, 120 ticks are 3 s. The payee waited 2.1 s for the settle, so a ledger outage of 0.9 s was enough. The
  default expiry is now at least 6 s, which leaves 2.7 s.
- A settle that arrived for a restored HTLC before every channel was confirmed was dropped, because pairing waits for that.
  It is now kept until the pairing.

Six runs after both changes were clean, including the two seeds that had failed. A lost disk together with a longer ledger
outage can still split a payment. Closing that gap needs peers to remember recent settles for each other.

## Income after a lost disk

Two later runs (seeds 31 and 44) each had one restored node whose balance was below what it reported, by nearly all of its
reported fees: 38.8 of 41.1 million msat, and 473.5 of 473.9 million. So the report was too high, not the balance too low. A
settle for an HTLC without an outgoing one was booked as a fee in full. That is right for a node with all its records, but a
restored node may have lost the invoice or already paid the successor. It now books nothing. We found this by reading the
code and have no deterministic test for it; our first fix covered only one of the two paths. Eight runs after the second
were clean, three of them on those seeds. Real runs do not repeat exactly, so that is weak evidence.

An idea for simulator seed 2013529, not built: the onion is not signed, so a restored node could retransmit an undelivered add
with an invalid onion while its incoming channel is unconfirmed. That would also fail some payments after an ordinary restart.
