# K161: One edit dropped all inherited settings

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** After a takeover, an edit of one `[switch]` key, or a refused reload, replaced the inherited result limit with the member's own
lower one, which deleted 3,600 of 4,202 settled invoices.

**Cause.** `apply_inherited_settings` compared the whole struct, and deleted its file before the reload was validated.

**Fix.** The node has one value for each key. A member's file changes it only by an edit, the difference between two versions of that file.
Reading the settings deletes nothing, and a reload works on a copy until all of it is valid.

**Test.** `edit_or_refused_reload_after_a_takeover_keeps_the_other_inherited_keys` in the process tests.

**Cost.** Both members now always keep `inherited-settings.toml`.
