# review-asks-needless-approval

- Found by: a developer and a tester (models). Open; no fix was tried.
- Got: An approval for a chart's file that `.Files.Get` reads by a computed name, for a chart that an ApplicationSet's `{{path}}` cannot name, and for one that a pipeline's test installs with `--set`.
- Cause: The review evaluates neither templates nor generators, and cannot tell a test's cluster from another. `ignore` can name the pipeline.
- Test: `TestKnownBugsOfTheAccounting`, an expected failure.
