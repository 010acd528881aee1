# K24: an unpaid invoice stays `accepted` for good

**Found by** the simulator's campaign. A model reviewer listed its exception as a bug.

**Symptom.** A receiver had revealed its preimage, and its HTLC was detached. A node on the route then lost its disk, and the invoice never left `accepted`.

**Why no status is right.** Let R be the receiver, and F its payer, which has lost its disk. R has fulfilled, and nobody has registered in time.

1. The sender read the fulfill and decided to pay. It then went down before its settle left.
2. The sender never read the fulfill, and went down at the same time.

Until the sender returns, which no bound limits, R, F and the ledger see the same messages. In 1 the amount belongs to R, so `cancelled` would be false and `open`
would admit a second payer. In 2 `settled` would be false. `accepted` is true in both. A cheating F that never answers gives the same two histories with intact disks.

That proof covers only a sender that stays away, or a cheater. If the sender has returned, an intact F tells R. One that has lost its disk says nothing today, and that is not
unavoidable: it could read the incoming HTLC from R's detachment tag, ask its own payer, and relay the notice. A model reviewer found this, and it was not attempted. There is
no proof for a sender's own loss either.

**Not impossible, and not built.** A ledger transaction by which R voids its own late settle would make `open` true in every history. In history 1 it
would leave the amount of a `settled` payment with F, so it replaces a true status by lost funds.

**What changed.** Such an invoice shows `detached_at_ms`, so that an application can apply a timeout of its own.

**Tests.** `accepted_invoice_shows_when_its_htlc_was_detached`, and the expected failure `unpaid_invoice_does_not_stay_accepted`.

The new directed tests were not run without the change.
