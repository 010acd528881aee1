# K30: after a lost disk, a second payer of a plain lock is charged

It has the cause, the fix and the remainder of [K1](K1.md). Its test is `second_payer_is_not_charged_after_a_lost_disk`.
