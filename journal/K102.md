# K102: one forward has two rows

**Found by** a model tester, on real processes.

**Symptom.** A forwarder restarted, failed an expired forward, and then received its settle. The history had a `failed` and a `settled` row, and both totals counted it.

**Cause.** The failure is booked at the release or the detachment, although a settle overrides both.

**Failed attempt.** The row waited while a settle could still pay the successor. A detached HTLC can stay for good, so its row and its
fee never reached the history ([K248](K248.md)). The promise check's `faults` and the upgrade check failed, and the campaign passed
only with a weaker fee check. That was worse than a second row, and is reverted.

**Fix.** The failure is still booked at once, and the incoming HTLC retains that event. A settle books a row with both fees and a
`superseded_index`, removes the failure from the totals, and adds it to a list in the switch's state. Pages, exports and fee reports omit the
listed events. The history files stay append-only, so compaction, backups and standbys need no change. Marking the settled row in the files was
rejected: every query would have to search all later segments.

**Tests.** `forward_that_is_settled_after_its_failure_has_one_event` in the simulator, which fails without the fix, and
`superseded_failure_is_in_no_page_export_or_report`. The campaign's checker and the promise check require that both rows describe one HTLC.

**Cost.** Two entries in storage format 4, and about 90 more bytes of WAL for each failed forward. The indices of a list can have a gap. The metric
`failed_forward` still counts the failure, because a counter that falls is read as a reset.

**Remains.** The list holds 65,536 events, so that a payer cannot grow it without bound. After that many, and for failures that an earlier release
has booked, a forward has two rows, whose fees add up correctly.
