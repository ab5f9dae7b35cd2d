# revert-silently-restores-superseded-version

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: A revert gave three hosts the halted version that the rollout had superseded, and named only the one before.
- Cause: The rollout's document had only the service's default.
- Fix: `AddRestoredValues` lists the values of `Target.Before`, with `host_count`.
- Test: TestAnEndedRolloutNamesTheValuesThatItsRevertRestores.
- Cost: None.
