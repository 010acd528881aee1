# K130: a hosted node did not stop while its daemon was down

- **Found by:** A model tester.
- **Symptom:** `stop` and SIGTERM had no effect until the daemon returned.
- **Cause:** A stop went through calls of the driver, which wait for durability. `drain --stop` waited for such a call
  before it sent the stop. A paused daemon also blocked the runtime in a reconnection and in the final read of the log.
- **Fix:** A stop request is recorded before anything waits. After the 2 s of grace, a task outside the driver asks the
  daemon for its id, and ends the process with an error if there is no answer. That covers every wait of the driver, and
  spares a daemon that is only slow to write. The two blocking requests have threads. `drain --stop` sends the stop
  after 2.5 s at the latest.
- **Test:** `stop_commands_end_a_node_whose_daemon_is_down` and `stop_ends_a_node_whose_daemon_is_paused`. Both fail without
  the fix.
- **Cost:** A stop during a pause of the daemon of over 5 s is not clean.
