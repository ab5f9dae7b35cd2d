# upgrade-stalls-rollout-with-process-pusher

Found by an independent tester (a model). A rollout with a pusher executable never continued after the upgrade from a6dcb8e.

- Cause: each decision named the snapshot of the rollout's start, whose model version workers refuse.
- Fix: decisions use a copy of it in the current model version.
- Test: `TestStoredDataOfEachReleaseOpensWhole`, whose data of a6dcb8e pins a pusher.
- Cost: none.
