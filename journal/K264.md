# K264: a reload during a jam makes a forwarder refuse a customer

**Found** by a model tester, with `jamming/reload_stalls_pair.py`. After one SIGHUP, a customer went from 8 of 8 to 0 of 30.

**Cause.** A reload or a start counted every pending HTLC as added after its pair's last fulfill. One old hold then gave the pair the
highest stall, and the refusals prevented the fulfill that ends it.

**Fix.** `Admission::restore_grant` counts a restored HTLC as answered.

**Test.** `restored_htlc_does_not_stall_its_pair`.

**Cost.** A reload also ends an attacker's stall, as one settled payment of its own does.
