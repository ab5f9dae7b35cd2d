# rollout-names-drifted-secret-member

- Found by a tester of secrets (a model).
- Symptom: After a manual edit of a pushed member of a secret mapping, `twin rollout show` printed the member's name to a viewer.
- Cause: The host's problem formatted the path without redaction, as did the refusal for a lock and the error of unconfirmed controller values.
- Fix: All three redact the name. An agent's own errors and some other refusals do not: see names-within-secret-mapping-are-shown.
- Test: `TestNoHostProblemOrLockNamesAMemberOfASecretMapping` in `test/gate`. The controllers' error has none.
- Cost: None.
