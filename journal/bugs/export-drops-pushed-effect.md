# export-drops-pushed-effect

- Found by: an independent tester (a model).
- Got: `twin config export` had a `startup_time` of 50s where the cluster had 2m20s. With two pushed keys that have effects on one key, the export did not load.
- Cause: The export makes all pushes one level, in which a built-in key overrides any effect.
- Fix: It states each built-in key that would resolve differently. Effects may conflict in a level of `fleet.yaml` that states their target.
- Test: `TestExportResolvesToTheCommittedValues`.
