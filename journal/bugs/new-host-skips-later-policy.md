# new-host-skips-later-policy (open)

- Found by: a reader of the manual's limits (K18).
- Symptom: A value passes and completes. A later policy would fail it, but a new host gets it at once.
- Cause: A join needs no verdicts, because its config is the one that all other hosts run.
- No fix was built. A host that waits for verdicts runs its image's config meanwhile, and for good if they fail. No policy has rehearsed that config, and every scale-up would wait for a worker.
- Expected failure: `TestNewHostGetsNoConfigThatFailsALaterPolicy` of `test/gate`.
