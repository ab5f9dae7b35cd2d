# export-runs-old-controller

Found by an independent tester (a model). After an upgrade from another directory, `--local` on the exported config ran the old executable at the same relative path, and passed a change that failed in the cluster.

- Cause: a fleet directory's `digest` was not compared with the file.
- Fix: a mismatch is an input error.
- Test: `TestExecutableMustHaveItsStatedDigest`
- Cost: to replace the executable of an exported config, remove its `digest`.
