# K144: payments for a full channel wait for its silent peer

**Found** by a model tester, with `jamming/full_channel_queues_adds.py`, after a forwarder's restart or switchover.

**Cause.** A retransmitted add waited until its outgoing channel was verified. That wait protects funds: after a hidden rollback, the lost
period may have forwarded the add, and a refusal would leave the forwarder to pay.

**Fix.** The witness rules that rollback out after a restart in the same boot, a clean stop or a takeover. A full channel then refuses at once.
A later witness knows nothing of a rollback before an earlier start, so the channels that have been unverified since a start without one are
stored, in the new entry `UnwitnessedChannels` of format 4. A new add for a full channel no longer waits for the grace after a takeover.

**Tests.** `full_channel_refuses_a_retransmitted_add_while_its_peer_is_silent` and
`retransmitted_add_waits_for_a_channel_that_is_unverified_since_a_reboot`, in the simulator. They were not run without the fix.

**Cost.** A machine that returns to a memory snapshot restores its witness too. If its node then restarts, it can refuse on a full channel
what the lost period has forwarded, as it already could without that restart.

**Remains.** After a crash with a reboot the add still waits, since nothing local distinguishes that from a rollback.
