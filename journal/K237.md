# K237: An error quoted a private key that was given as a path

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** PEM text as the value of `api.tls.key_file` was written to the log.

**Cause.** Errors quoted the TLS paths and `graph_file` unchanged.

**Fix.** The configuration refuses a file path with a line break or PEM text, and names only its length. Errors redact a long file name in
these keys, as in `seed_file`.

**Test.** `errors_quote_no_secret_in_the_wrong_file_or_field` in the process tests.

**Cost.** These paths cannot contain a line break.

**Remains.** One line of base64 without a PEM header is quoted up to its last `/`.
