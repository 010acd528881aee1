# K169: A generated idempotency key replaced a client's

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** A client numbered its tries `HASH-1`. After a payment without a key, its repeat returned that other payment.

**Cause.** The generated key was `HASH-INDEX`, and was not looked up.

**Fix.** It is `HASH-generated-N`, with the first number from the index on that no payment uses. The word keeps a client's later
`HASH-N` from finding a generated key.

**Test.** `generated_idempotency_key_differs_from_those_of_clients` in the process tests.

**Cost.** One look-up and ten bytes for each payment without a key.
