# K219: Invoice fields without `lock_kind` were paid with a plain lock

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** A client that dropped the field got an HTLC locked to the payment hash.

**Cause.** The field had a default, although the OpenAPI document requires it.

**Fix.** It is required, and the error names an invalid field of the invoice.

**Test.** `invoice_fields_without_lock_kind_are_refused` in the process tests.

**Cost.** None.
