# K24: an unpaid invoice stays `accepted` for good

**Found by** the simulator's campaign. A model reviewer listed its exception as a bug.

**Symptom.** A receiver had revealed its preimage, and its HTLC was detached. A node on the route then lost its disk, and the invoice never left `accepted`.

**Why no status is right.** Let R be the receiver, and F its payer, which has lost its disk. R has fulfilled, and nobody has registered in time.

1. The sender read the fulfill and decided to pay. It then went down before its settle left.
2. The sender never read the fulfill, and went down at the same time.

Until the sender returns, which no bound limits, R, F and the ledger see the same messages. In 1 the amount belongs to R, so `cancelled` would be false and `open`
would admit a second payer. In 2 `settled` would be false. `accepted` is true in both. A cheating F that never answers gives the same two histories with intact disks.

That proof covers only a sender that stays away, or a cheater. If the sender has returned, an intact F tells R.

**Fix for a lost disk,** as a model reviewer proposed. The tag identifies the incoming HTLC, but it is a keyed hash and does not give its channel. F therefore asks every peer for the
detached HTLCs that it may still pay. If none matches, and no settle has arrived by the next heartbeat, F sends the notice. It also queries the listed HTLCs, so that a payer with
its own loss decides them. A sender that has lost its disk answers at once.

**Cost.** Two kinds of message. While such an HTLC is undecided, about one query and one heartbeat a second.

**Remains.** Any absent peer of F delays the notice. The proof above does not cover a peer that is not on the route. A model reviewer proposed to encrypt the
incoming channel in the tag, so that F asks only that peer. That changes the wire format, and was not attempted.

A sender whose channel has closed stays silent, because another of its backups can hold a settle that it would repeat.

**Not impossible, and not built.** A ledger transaction by which R voids its own late settle would make `open` true in every history. In history 1 it
would leave the amount of a `settled` payment with F, so it replaces a true status by lost funds.

**What changed.** Such an invoice shows `detached_at_ms`, so that an application can apply a timeout of its own.

**Tests.** `unpaid_invoice_does_not_stay_accepted` fails without the fix, and `invoice_stays_accepted_while_its_sender_can_still_pay` guards against an early notice. The checker's
exception is narrower. `unpaid_invoice_does_not_stay_accepted_while_another_peer_is_down` is the expected failure. `accepted_invoice_shows_when_its_htlc_was_detached` was not run
without its change.
