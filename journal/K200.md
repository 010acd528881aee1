# K200: An alias passed for another peer's node id

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** A jammer set its alias to an honest peer's id. `alerts` showed that id, and `limitpeer` limited the honest peer.

**Cause.** One column held either an alias or an id.

**Fix.** `alerts` always names a source by its id, with the alias in a last column. Other tables show the id in place of an alias that parses as one.

**Test.** `tables_do_not_show_an_alias_that_is_a_node_id_as_the_peer` in the process tests.

**Cost.** None.
