# prune-lifts-quarantine-for-catch-up

- Found by an independent tester (a model).
- Symptom: A rollout's snapshots were pruned, and its controller was quarantined. A catch-up stage started on its verdicts.
- Cause: A deleted snapshot counted as one without controllers. A catch-up also ignored the executables of the rollout's own change.
- Fix: Once any controller is quarantined, the verdicts of a deleted snapshot admit no catch-up. Neither do those of a change with a quarantined executable.
- Cost: such a catch-up waits for one rehearsal.
- Tests: `TestCatchUpUsesNoVerdictsOfADeletedSnapshotAfterAQuarantine`, `TestCatchUpUsesNoVerdictsOfItsOwnQuarantinedController`.
