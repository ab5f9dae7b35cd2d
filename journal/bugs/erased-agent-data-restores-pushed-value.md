# erased-agent-data-restores-pushed-value (open)

- Found by: the push core's developer (a model).
- Symptom: A host has `mode: old`, and gets `first` from a rollout. Its agent's data directory is erased, it gets `second`, and it moves to another service. It then has `first`.
  Without the second rollout it loses the key.
- Cause: `Host.LeftoverOriginals` comes from the agent, whose oldest saved value is the one that it has replaced since the erasure.
- Considered, not built: taking the original from the ledger. A completion drops the hosts' overrides, and planning reads no ended rollout, so each host's record would have to keep them.
  Removing a value that a rollout has had would give the host no value instead of its own, and `Service.PushedDigests` covers only keys without a default.
- Test: `TestMovedHostGetsItsOwnValueBackAfterTheAgentsDataWasErased` of `test/pushsim`, an expected failure.
