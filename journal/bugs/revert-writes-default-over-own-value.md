# A revert gives a host twin's model default, which it never had

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. One host's file already has `drain_time: 45s`, and `fleet.yaml` does not state the key. A rollout sets `drain_time: 45s` and is reverted.
- Got: its file gets `3m`, twin's default, and the service reloads with it.
- Cause: internal/push/rollout/hostconfig.go:265 takes a host that holds the pushed value for one with a newer image, also if it was there before the rollout, and stores `setting.Old` as its original. For a built-in key that is the model's default.
- Fix: Only a joining host can have inherited a pushed value.
- Test: TestHostThatHadThePushedValueKeepsItOnARevert.
