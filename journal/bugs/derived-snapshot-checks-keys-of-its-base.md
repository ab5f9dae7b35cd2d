# derived-snapshot-checks-keys-of-its-base

- Found by a developer (a model), in a review of every cache key.
- Trigger: After a controller upgrade that declares a setting, a scenario's fault sets that setting.
- Got: The server accepts the rehearsal, and a worker that derives the snapshot from its cached base refuses the key. An independently loaded copy of the same snapshot accepts it.
- Cause: The snapshots of one recording share a scenario resolver, which checked keys against the config of the first.
- Fix: It checks them against the snapshot of the run.
- Test: TestDerivedFleetKnowsTheSettingsOfItsOwnControllers.
- The review also covered the keys of tasks, pairs, controls, analyses, effects, resolved changes, boundary logs, checkpoints, topologies and transition tables. A requested run's ID now includes its kind, as a precaution. A transition table's key does not cover the interpreter or the machine.
