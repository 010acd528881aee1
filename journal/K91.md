# K91: a queued transfer got 409 after a reconnection, and was executed

**Found by** a model tester, on real processes (`services/ledger_rejected_transfer_applied.py`).

**Symptom.** A transfer waited in the mempool while its author's balance was too low. The node's connection was reset, the API answered
409, and a later block applied the transfer.

**Cause.** The node resubmits on each connection. The ledger checked the copy against its state and rejected it, but kept the original queued.

**Fix.** The resubmission of a queued nonce is checked only for its signatures, and gets the queued transaction's receipt. This holds for
every operation, and for a repeat by a restarted node.

**Test.** `resubmission_of_a_queued_transaction_gets_its_final_receipt` in `sablewire-proto`, for a transfer and an open. It fails without the fix.

**Cost.** None.
