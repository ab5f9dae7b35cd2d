# diff-flattens-new-built-in-section

- Found by: a tester (a model). Commit: c80464cd.
- Severity: wrong value on every host (low): the application does not find its setting, although the rehearsal assumes it.
- Promise: RV10; docs/reference/config-file.md ("The key `db.pool.max` is the member `max` of `pool` of `db`"), which states no exception.
- Trigger: plain use. An application's file gets `autoscaler: {max_hosts: 80}`. Its `twin change diff` exits with 0, and is pushed.
- Got: hosts have `autoscaler.max_hosts: 80` at the top level, and the rollout is `complete`.
- Cause: `resolvePath` (internal/push/configfile/tree.go) writes a built-in key flat unless the file has its section or the permit lists it in `NestedKeys`, and `CheckEdit` (check.go) skips built-in keys. `defineLayout` could nest the keys of a `from_file` change that has the section in `order`.
- Control: the section is named `scaler`.
- Repeats: 3 of 3.
- Fix: A start nests each built-in key whose section the change's `order` names, and the diff always gives that order. `CheckEdit` compares the names of new built-in keys.
- Tests: `TestDiffNestsANewSectionWithABuiltInKey` of `test/gate`, and `TestCheckEditRequiresTheNamesOfANewBuiltInKey`. Cost: none.
