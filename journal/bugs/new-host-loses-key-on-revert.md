# A revert deletes a key on a new host, though every host had it

- Found by an independent tester (a model).
- Trigger: all files have `mode: old`, which fleet.yaml does not state. `mode: new` completes. A new host's image has `new`. The rollout is reverted.
- Got: the key is deleted on the new host, which reloads without it. Nothing names the host.
- Cause: internal/push/rollout/keystate.go, observeImage takes `Old == ""`, which means "not stated", for an absent key.
- Fix: If `fleet.yaml` does not state the key, the new host's own value is that of most of the first hosts that the rollout overwrote. Without a majority it keeps its image's value.
- Test: TestRevertGivesANewHostTheOwnValueOfTheOthers.
