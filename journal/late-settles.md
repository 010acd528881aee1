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

## Cancelling an accepted hold

`cancelled` must be final, but a backup from before the cancellation can still reveal the preimage. Reporting it at once was
false after such a restore. Refusing to settle any restored hold would lose a swap whose other leg is paid. The invoice therefore
stays `accepted` until its payer has removed the HTLC or the HTLC has expired. With a connected peer that is one round trip and
the settle delay, and the API waits for it.
