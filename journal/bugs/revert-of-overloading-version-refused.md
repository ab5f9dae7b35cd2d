# revert-of-overloading-version-refused

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: The revert of a version that saturated its service was rehearsed with 20% more CPU than that version, and failed.
- Cause: The inverse change got the rollout's envelope, which no stage of a revert enforces.
- Fix: A revert is a return: `buildReturn` gives both their measured effect.
- Test: TestARevertRestoresTheMeasuredCostsThatALaterChangeMayNotBear.
- Cost: The changes of reverts have other digests.
