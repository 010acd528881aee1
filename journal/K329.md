# K329: the example hid an unknown outcome

**Found by** a model tester, on real processes.

**Symptom.** The sender was down for 35 s. `examples/pay.py` ended with a traceback and status 1, without its key, and the payment settled.

**Cause.** It caught no `ConnectionError`, and took a rejection after a lost try for a definite one.

**Fix.** It prints the invoice and the key before it pays, and exits with 4 in both cases.

**Test.** `python_example_reports_an_unknown_outcome_with_its_key`. The tester's script passes.
