# removed-record-makes-missed-values-drift

- Found by: a tester (a model), in the code (K112), and reproduced by a developer (a model).
- Symptom: A host that was stopped for over a day, and that no recording listed, returned with its old file. It never caught up, and its old values blocked starts as drift.
- Cause: The leader deletes the record of such a host. An unknown agent that had written counted as one that a restore had lost.
- Fix: On a ledger without a restore, a value is outdated, and no drift, if the agent has written it, or has written nothing since the key's last rollout. The host catches up in a stage, and keeps its own values for a revert. A value that was changed after the agent's write stays drift.
- Test: `TestHostCatchesUpAfterItsRecordWasRemoved` and `TestHostKeepsItsEditsAfterItsRecordWasRemoved`
- Cost: After any restore, such a host still shows drift, because a lost rollout may have written its values. If its agent had never written a key, a missed rollout of that key overwrites an edit, as its stage would have.
- Expected failure of what remains: `TestHostCatchesUpAfterARestoreAndTheRemovalOfItsRecord`.
