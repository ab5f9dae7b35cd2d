# Stage rehearsals leave out every `platform.*` value of an unfinished rollout

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault; the 50 built-in scenarios. Rollouts of `platform.reimage_time: 2h` and `repair.restarts_before_reimage: 0` overlap. Each passes alone; together they fail `changed-hangs`.
- Got: every stage passes, both rollouts complete, and 8 of 8 hosts have both values.
- Cause: the platform's layer never has hosts, so internal/push/mix/mix.go:50 omits it from other rollouts' mixes, and :56 from its own stage. internal/fleet/snapshot/mix.go:133 then gives the platform no change, so its own stages also rehearse nothing.
- Fix: Mixes have a platform layer once its rollout has a host, and a stage's candidate changes the platform.
- Test: TestPlatformIsChangedFromTheFirstStage.
- The original case also required that no host has both values. The model applies `repair.*` by host, so the first stages' mixes pass, and a later stage fails as expected.
- A second model confirmed that: promise 3 asks for a passing verdict on each stage's mix, and the stage with 6 of 8 hosts is blocked.
  TestStageIsBlockedByItsCombinationWithAnUncommittedPlatformValue requires that no stage with a failing combination starts, in either order.
