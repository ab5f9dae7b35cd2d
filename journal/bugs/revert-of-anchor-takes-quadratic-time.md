# revert-of-anchor-takes-quadratic-time

- Found by: a tester of config files (a model), as a regression of revert-loses-yaml-anchor.md.
- Symptom: The revert of one value in an anchor with 1,500 merges takes 18 s of CPU. Once, the agent wrote the file 14 s after a committed halt.
- Cause: `restoreAnchors` indexed the whole file for each alias. The agent computed the new content after its last check of the permit and the halts.
- Fix: Each alias is found by its path. The agent computes the content before that check, and keeps it for an equal permit, so that a slow computation costs one expiry and cannot repeat for ever.
- Tests: `TestAllocationsOfARevertAreLinearInTheNumberOfAliases` of `configfile`, `TestContentIsComputedOnceAndBeforeTheLastCheckOfThePermit` of `agent`. The case takes 0.3 to 0.5 s of CPU.
- Cost: An unwritten content stays in memory until the next permit. A lookup scans the names of each mapping on its path, which is still quadratic in comparisons of names. The syncs of the write follow the check, as before.
