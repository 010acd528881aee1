# Late settles

A sender pays on the fulfill. If the nodes behind it are down past the expiry, the settle arrives for HTLCs that are gone, or for
a channel that is closed. In 0.1.0 a forwarder then kept the payment.

| option | verdict |
| --- | --- |
| The sender pays only for a registration | A ledger transaction for each payment |
| Return the amount upstream | The sender has reported `settled`, and has the preimage |
| Keep the expired HTLC in its channel until the upstream decides | A silent upstream peer locks the funds forever, and a close still ends it |
| Pay a removed HTLC inside the open channel, and on the ledger otherwise | Two paths, and after a restore nothing shows whether the first was taken |
| Keep it for `max_stall_ticks`, then detach it, and pay only on the ledger | Chosen |

The ledger applies one late settle for each channel, direction and HTLC id. A restored node can therefore repeat it, and a restored
payee reads the whole list again. A node sends it only after the payee has acknowledged the removal. Before that, a backup could
settle the same HTLC in the channel.

A review noted that colluding neighbours can force one late settle for each HTLC, at one base fee of the ledger each. The default
`base_fee_msat` equals that fee, so a forwarder loses nothing. A batch with one fee would remove the dependency, and was not built.

## An empty account

Operators keep their funds in channels, so a late settle from the account waited forever beside an ample balance.

| option | verdict |
| --- | --- |
| Close the channel to fund the account | A peer could close channels by stalling |
| The ledger charges the payer's side of the open channel | The ledger does not know the balance. Both ends must agree on when each charge applies, and an older close agreement would undo one |
| Proofs sign a hash chain of late-settled ids | A new proof format, and a stale node still cannot tell after a cooperative close what it has paid |
| The ledger only reserves the id, and the payer then raises `transferred` | At most once after a restore, not exactly once |
| A second HTLC, which the late settle's own transaction makes owed | Chosen |

The carrier is an ordinary HTLC, so the balance check, the payout, a restore and a cooperative close need no new rule, and the
ledger's list stays the only record of what was paid. The payee's signed receipt is what lets it believe that list. It costs one
round trip more, and no further fee.

## Ending a detached HTLC

An invoice stayed `accepted` forever after a force-close, because nothing ruled out a late settle.

| option | verdict |
| --- | --- |
| A ledger transaction that voids the id | Final even across restores, but a peer could make a forwarder pay a fee for each HTLC |
| The payer pushes a notice | It must store each notice until the payee has it |
| The payee waits in a long poll | Each end can book the payout first, and every order needed its own wake-up |
| The payee asks again every second | Chosen. No state at the payer, and about 30 bytes per second |

## Refunds

A restored node that force-closes while its peer is away is paid by its backup. The peer returns the difference as a late settle
under a reserved id, so the ledger needed no change. The stale node may also late-settle an HTLC that its lost period had paid in
the channel. Counting only those that had arrived before the refund left a race, so the peer keeps a running balance, and
refunds again if that becomes positive.

## Cancelling an accepted hold

`cancelled` must be final, but a backup from before the cancellation can still reveal the preimage. Reporting it at once was
false after such a restore. Refusing to settle any restored hold would lose a swap whose other leg is paid. The invoice therefore
stays `accepted` until its payer has removed the HTLC or the HTLC has expired. With a connected peer that is one round trip and
the settle delay, and the API waits for it.
