# K262: a standby lacked history files that were symbolic links

- **Found by:** A model tester.
- **Symptom:** After a takeover, none of their forwards was listed.
- **Cause:** The history's readers follow links, and the checkpoint's listing did not.
- **Fix:** It follows them too.
- **Test:** `history_file_that_is_a_symbolic_link_is_sent`. It was not run without the fix.
- **Cost:** One more system call for each listed file.
