# K117: Errors quoted secrets

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** `--config seed` printed the seed phrase.

**Cause.** The TOML parser's error quotes its line. The ledger's, the attack suite's and the deployment's files had the same fault.
Errors also quoted a secret that was given as a value or in place of its file's name, and a PEM key without line breaks.

**Fix.** A TOML error names its line, column and key, and only values that are too short to be a secret. The names of seed and token files
follow the same rule. A PEM error quotes nothing.

**Test.** `errors_quote_no_secret_in_the_wrong_file_or_field` in the process tests.

**Cost.** A syntax error no longer shows its line's text.
