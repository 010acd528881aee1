# K316: a successful `switchover` exited with 3

**Found by** the process test `reloads_during_a_switchover_end_no_member`, once, on a busy machine.

**Symptom.** The standby took over, and the command reported "the connection to the node ended before the response".

**Cause.** The client abandons a request as soon as the other member is the primary. A switchover is answered only after that, so a probe could win the race.

**Fix.** That request waits 5 s longer for its response.

**Test.** `switchover_waits_for_its_response_after_the_takeover`, against mock members that force the order. It fails without the fix.

**Cost.** If the former primary hangs, the error comes 5 s later.
