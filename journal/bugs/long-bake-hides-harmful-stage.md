# long-bake-hides-harmful-stage

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: 12 hosts are 85% busy and reload by a restart of 100 s. The plan is 1 host with a bake of 6h, then 25% per stage.
- Got: all 50 scenarios pass without an unverified key.
- Cause (inferred): the simulated rollout (internal/model/rollout.go) uses the real bakes, so the 25% stages start after the end of the six-hour run.
- Fix: A simulated bake lasts at most an hour. The tester's cause was not quite right: bakes did shrink, but by one factor, so the later ones shrank to nothing.
- Test: TestALongBakeDoesNotHideALaterStage.
