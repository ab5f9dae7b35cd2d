# large-value-locks-out-agents

- Found by: an independent tester (a model).
- Symptom: A push over a value of more than 1 MiB closed the links of all agents of its service. After an abort, no other key could be pushed.
- Cause: The relay ended the link of an oversized request. A host left an aborted rollout only by a report of that very key.
- Fix: An agent reports the size as its error, without values. A host that cannot report leaves each aborted rollout that never gave it a permit, and the agent then drops the key.
- Test: `TestAbortedPushOverAnOversizedValueBlocksNoOtherKey`.
- Attempts: the change in the agent alone was not enough, because the ledger still asked for the key. A host that had departed from a stage never left the aborted rollout at all, because its report changed no record. Waiting longer for hosts with unusable files was a wrong guess. Reporting a digest instead of the value was rejected: a revert after the loss of the agent's disk could not restore the value.
