# image-keeps-reverted-secret

- Found by: a developer (a model). It is the remainder of max-tokens-argument-survives-revert.md.
- Symptom: a host joined with a pushed secret in its image. If the other hosts' old values differed, or there was only one, it kept the secret after the revert, without drift.
  So did a host with another value that `fleet.yaml` does not state, if the old values had no majority.
- Cause: no record has an old value for that host, and the pushed one counted as its own.
- Fix: the host's record says that its own value is unknown, and the revert leaves it with drift, which names the host and refuses starts until its file is corrected or adopted.
  There is no drift if another host had that value before the rollout.
- Rejected: a single host's value may be its own credential, and removing the key would leave the host without one. So no write is right.
- Tests: `TestRevertedSecretOfAnImageIsDriftIfTheOldValueIsUnknown`, `TestRevertedValueOfAnImageIsDriftIfTheOldValuesDiffer`, `TestSecretOfAnImageIsNoDriftIfAnotherHostHadIt`
