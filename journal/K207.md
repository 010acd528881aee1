# K207: a removed primary's data is overwritten without a copy

- **Found by:** A model tester.
- **Symptom:** After `promote` and `remove`, the returning primary caught up and kept no `replaced.TIME`.
- **Cause:** `remove` deleted the lineage, and the next session derived the old one from the grant's `base_incarnation`.
- **Fix:** A directory without a lineage starts a new one at its own incarnation.
- **Test:** `former_primary_keeps_its_data_after_a_promotion_and_its_removal`.
- **Cost:** A removed member that returns can keep a copy that it does not need.
