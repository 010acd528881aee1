# K273: reservations raised a false `failure_flood`

**Found by** a model tester. It was a regression of [K1](K1.md)'s fix.

**Symptom.** A forwarder named an honest sender in a `failure_flood`, although all of its 240 payments with a plain lock settled.

**Cause.** Each reservation is a failed forward, so such traffic meets the threshold of half of the resolved forwards. A forwarder cannot read the failure's code.

**Failed attempt.** A threshold of two thirds passed the test. It hid real floods that the manual promises to report, and by reading bursts of
reservations still raised the alert, so it is reverted.

**Fix.** The lock of a request has a marker. Anybody can set that, so it only defers the failure: the detector counts it unless a plain lock follows between the same
two channels within 4 s, and counts a failed plain lock twice. The thresholds are unchanged.

**Tests.** The process test `burst_of_reservations_raises_no_alert`, which fails without the fix. `flood_of_reservations_has_the_usual_threshold` checks both limits.

**Cost.** A flood or a congestion that consists of marked HTLCs is reported 4 to 8 s later. Forwarders can recognize a request.
