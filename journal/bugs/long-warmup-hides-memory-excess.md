# long-warmup-hides-memory-excess

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: db uses 50% of its memory limit. One change multiplies `memory_cost` by 10 and sets `warmup_time: 8h`.
- Got: all 50 scenarios pass with the evidence `modelled`.
- Cause: the process is killed only at the end of its warm-up (internal/model/memory.go:8), which is after the end of the run.
- Fix: A process reaches its peak memory within a twelfth of the recording.
- Test: TestAnUntestedOrHarmfulEditIsNoPlainPass.
