# K278: a member that waited for a paused host daemon took a minute to stop

- **Found by:** A model tester.
- **Symptom:** The process ended about a minute after SIGTERM.
- **Cause:** Each probe of the daemon was a blocking task of the runtime, and dropping a runtime waits for those.
- **Fix:** A probe has a thread of its own.
- **Test:** `signal_ends_a_member_that_waits_for_a_paused_host_daemon`. It fails without the fix.
- **Cost:** A hosted standby starts two threads a second.
