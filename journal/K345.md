# K345: two processes generate the same idempotency key

**Found by** the campaign, in seed 1200842408. It is fixed.

**Symptom.** Requests without a key for one invoice reached both processes of a node. One payment failed without an attempt and the other settled, both under
`HASH-generated-0`. The invoice was paid once. Both also had the same creation time, so the checker took them for one payment, and reported a failed payment as paid.

**Cause.** A generated key consists of the payment hash and the payment's index, which two processes can share. By reading, 0.3.0 has that too. The seed passes
without [K21](K21.md)'s fix, because the campaign's client then keeps its own key.

**Fix.** The key ends in 64 random bits. The incarnation would not do: a process accepts requests before its grant, and a clone shares it.

**Tests.** `two_processes_generate_different_idempotency_keys` and `key_that_one_process_reports_as_failed_is_not_settled_by_another`.
