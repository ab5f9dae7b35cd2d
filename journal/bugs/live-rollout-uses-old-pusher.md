# live-rollout-uses-old-pusher

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: One change upgrades the pusher and sets a value.
- Got: It is rehearsed with the new pusher, but the old one selects the live stages.
- Cause: The live pusher and its custom settings came from the snapshot alone.
- Fix: Both come from the snapshot with the change's controllers. Two leads from reading were fixed with it: a live decision is now repeated in a second process, and it blocks the rollout's driver for 2 s at most instead of 10 minutes, so a hanging pusher delays no rollback.
- Test: TestChangesOwnPusherProposesItsStagesAndCannotBlockARevert.
