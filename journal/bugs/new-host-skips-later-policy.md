# new-host-skips-later-policy (open)

- Found by: a reader of the manual's limits (K18).
- Symptom: A value passes and completes. A later policy would fail it, but a new host gets it at once.
- Cause: A join needs no verdicts, because its config is the one that all other hosts run.
- Failed attempt: no join if the policy has changed since the committed config, so that the host needs a rehearsed catch-up. 100 random histories and the scripted cases passed, but the host of the expected failure still got the value.
  The cause was not traced. By reading, a catch-up is compared with the live mix, in which all other hosts have that value, so it passes.
- A stricter rule has a high cost. A host that waits for verdicts runs its image's config meanwhile, and for good if they fail. No policy has rehearsed that config, and every scale-up would wait for a worker.
- Expected failure: `TestNewHostGetsNoConfigThatFailsALaterPolicy` of `test/gate`.
