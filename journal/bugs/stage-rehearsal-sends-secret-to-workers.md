# stage-rehearsal-sends-secret-to-workers

Found by an independent tester (a model). It was a lead for unfinished rollouts of bc927a7, and showed with any rollout whose key became secret.

- Cause: the gate submitted the stored change, which has the value itself.
- Fix: the gate replaces the values that are secret in the rehearsed snapshot with references, and keeps the digest. The placeholder `(secret)` was rejected: it merges different values, and a start of the gate's rehearsal would push it.
- Test: `TestStageRehearsalsGetAReferenceAfterTheKeyBecomesSecret`
- Cost: none.
