# K338: a removed member with a new disk took the node

**Found by** a model tester, on real processes. It is a variant of [K330](K330.md).

**Symptom.** A member lost its disk and was removed. It started while the primary restarted, got the node, and the member with the data exited.

**Cause.** The check of K330 needed the membership file, which an empty directory lacks.

**Fix.** `seed.paired` also enables it, unless the machine was only joining.

**Test.** `removed_member_does_not_take_the_node_with_a_new_disk`. It fails without the fix.

**Cost.** A backup that is restored on a removed member's machine serves only after `promote`. A machine without the marker counts as a new one, and gets the node.
By reading, that includes a removed member that could not write the marker, as in a read-only seed directory, and has lost its data directory.
