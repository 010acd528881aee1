# K43: force-closes with an unpaid fee grow the ledger, until a replica cannot catch up

**Found by** a model reviewer, from docs/ledger.md.

## The catch-up

**Symptom.** A starting replica could not copy a log of over 1 GiB. It was reproduced with a lower message limit, not at that size.

**Cause.** The copy was one message.

**Fix.** The replica downloads it in chunks of 4 MiB, from one encoding that its peer keeps for that connection.

**Test.** `image_above_the_message_limit_is_downloaded` in `sablewire-ledger`. It fails without the fix.

**Cost.** A round trip for each chunk, in wire format 4.

## The growth is not fixed

`side_without_funds_stores_only_its_allowance` in `sablewire-proto` is expected to fail: one list of 4,096 settles adds 299 KB for a debt.

An honest payer that has spent its whole balance on settles that its payee never received submits the same list. That payee needs each entry to
mark an invoice as paid or to pay the next hop, and may return at any time. The owner of both ends can sign an identical history, so the ledger
cannot separate the two, and must treat both in one of these ways:

| option | result in the honest history |
| --- | --- |
| Refuse the evidence | The absent payee loses the settled amounts |
| Drop the list, at once or after any time | The payee reports paid invoices as open, or keeps forwarded amounts |
| Charge the peer, or a deposit of the opener | Any peer without funds can destroy about 1,000,000 msat of a node |
| Keep the list | The state grows |

So, without a reserve, no rule bounds the stored bytes without a wrong answer or a loss. Keeping them on disk instead of in memory is possible, and was not
attempted: snapshots and the catch-up would need a second store. The WAL limits a snapshot to 4 GiB.

A model reviewer has objected that the table assumes that a payer can spend its whole balance. It could keep a reserve for its storage fee, and the ledger could then drop unpaid entries.
This was not attempted. Channels have no reserve today, so existing ones would need an exemption, and the HTLCs of the paid proof would need the same rule as the list.
