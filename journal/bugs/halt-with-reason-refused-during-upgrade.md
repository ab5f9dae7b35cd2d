# halt-with-reason-refused-during-upgrade

- Found by: a tester of restores and upgrades (a model).
- Symptom: `twin halt --all --reason TEXT` exited with 2 against servers of 0.4.0.
- Cause: They refuse the unknown field.
- Fix: The client sends the halt again without the reason to a server that refuses it as invalid.
- Test: `TestHaltWithAReasonReachesAServerThatLacksTheField` of `internal/cluster/client`.
- Cost: Such a halt has no reason.
