# K100: The environment overrode `--config`

**Found by** a model tester, on real processes of `2e94297`.

**Symptom.** `transfer --config b/node.toml` spent from the node that `SABLEWIRE_API_ADDRESS` named.

**Cause.** An address won over a configuration file, wherever each came from.

**Fix.** An option overrides a variable, and the overridden address takes its token and certificate with it. An address and a file from
the same source must agree. `sablewire node A --config B` is an error too.

**Test.** `option_overrides_the_node_of_the_environment_and_a_conflict_is_refused` in the process tests.

**Cost.** An environment whose two variables name different nodes must drop one.
