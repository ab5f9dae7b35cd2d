# pushed-memory-limit-counted-twice

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: A harmless rollout lowers db's `memory_limit`, so that it uses 80% of it, not 50%. The next recording shows those 80%.
- Got: Every control run of db is an out-of-memory loop, with 66% failed requests. The first two changes pass all 50 as `modelled`, and the gate is open. The new `image` fails about 45.
- Cause: The peak memory is that of the whole recording, but it is scaled from the config in the middle of it (internal/model/reference.go:46, internal/model/config.go:35, internal/model/memory.go:13). So for three hours the push counts twice: 0.8 / 0.625 = 128%. internal/rehearsal/verdict/unverified.go:168 skips the fidelity check for such a service.
- Fix: The peak is attributed to the recorded config with the highest memory use. A further rise after such a push is unverified.
- Test: TestAPushedMemoryLimitCountsOnce.
