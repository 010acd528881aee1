# K237: An error quoted a private key that was given as a path

**Found by** a model tester, on real processes of `9dd5b4a`.

**Symptom.** PEM text as the value of `api.tls.key_file` was written to the log.

**Cause.** Errors quoted the TLS paths and `graph_file` unchanged.

**Fix.** The configuration refuses a file path with a line break or PEM text, and names only its length. Errors redact a long file name in
these keys, as in `seed_file`.

**Test.** `errors_quote_no_secret_in_the_wrong_file_or_field` in the process tests.

**Cost.** These paths cannot contain a line break.

## A key without its PEM header

- **Found by:** The model developer of the first fix.
- **Symptom:** One line of base64 was quoted up to its last `/`.
- **Cause:** Only the last component of a path was redacted.
- **Fix:** Everything after the last directory that exists is redacted as one value.
- **Test:** The case `base64.toml` of the same test. It fails without the fix.
- **Cost:** An error does not show a mistyped path whose missing part has 64 bytes or more.
