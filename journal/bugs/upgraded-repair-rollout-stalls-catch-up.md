# upgraded-repair-rollout-stalls-catch-up

- Found by an independent tester (a model).
- Symptom: a6dcb8e had installed a repair controller that declares `repair.startup_timeout`. After the upgrade, that rollout's catch-up waited without end, and `twin config export` failed.
- Cause: The name is now built in, and only a snapshot could still declare it.
- Fix: Any controller may declare it, and the key is then its own.
- Test: `TestChangeAndExportMayDeclareTheRepairTimeout`.
