# erased-agent-data-restores-pushed-value

- Found by: the push core's developer (a model).
- Symptom: A host has `mode: old`, and gets `first` from a rollout. Its agent's data directory is erased, it gets `second`, and it moves to another service. It then had `first`.
  Without the second rollout it lost the key.
- Cause: `Host.LeftoverOriginals` came from the agent, whose oldest saved value is the one that it has replaced since the erasure.
- Fix: The host's record keeps the reported originals in `Writes`. A new data directory with the same values makes them `ErasedWrites`, which take precedence
  where the agent's oldest value is the one that twin had written. It costs one more `Change` per written leaf in each record. Without an erasure, no write changes.
- A further case: The data is erased between a key's first write and its report. The move then removed the key.
- Tried for that case: taking the original from the unconfirmed permit. It passed 500 unused seeds, but failed seed 10030815, where a new image has the permitted value.
  The host then got the values of its previous disk. The ledger cannot tell those two histories apart.
- Fix of that case: The `ErasedWrite` is marked as uncertain. A move leaves the file as it is, and the host has drift that names the earlier value. A secret is withdrawn in any case.
- Cost: That drift needs a correction, an adoption or an approval in the new service.
- Tests: `TestMovedHostGetsItsOwnValueBackAfterTheAgentsDataWasErased` and `TestMovedHostLosesNoValueAfterAnErasureBeforeTheReportOfAWrite` of `test/pushsim`.
