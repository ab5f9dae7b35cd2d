# second-push-erases-first

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: db uses 50% of its memory in the recording. Rollouts set `memory_cost` to 1.5 and then to 1.8. The next change sets 2.8, which is 140% of the limit.
- Got: All 50 pass as `modelled`, and the gate is open. Likewise, nine steps reach `cpu_cost: 1.25`, which fails as one change, without `earlier_steps`.
- Cause: A commit drops the earlier setting of its key (internal/push/rollout/config.go:172). The recording is then taken to reflect the last push's old value (internal/push/mix/mix.go:177, internal/fleet/snapshot/mix.go:95), although it ended before that was pushed.
- Fix: The mix also has the superseded settings that the recording can reflect, from the stored rollouts (mix/superseded.go).
- Test: TestEachSampleHasTheValueThatWasCommittedAtItsTime.
