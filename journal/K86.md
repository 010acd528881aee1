# K86: one damaged byte hid the rest of a compacted history file

Found by a model tester.

**Symptom.** Exports and backups lacked every forward after the damaged frame.

**Cause.** Compacted files had a decoder of their own, which stopped at the first invalid frame. A backup stored its output.

**Fix.** Both kinds of file share one decoder, which continues at the next valid frame, also after a damaged header. A backup
stores the original bytes, and a truncation keeps the position of each damaged part.

**Test.** `damaged_byte_of_a_compacted_file_costs_only_its_frame`, seen to fail without the fix.

**Cost.** None. The format is unchanged.
