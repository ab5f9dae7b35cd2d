# policy-change-refuses-revert

- Found by the fault check, with seed 1608.
- Symptom: The policy gained a scenario during the rehearsal of a revert. The revert was refused for the missing verdict, with advice to rehearse a file that does not exist.
- Cause: Only a change of the mix repeated that rehearsal.
- Fix: The revert names the policy's revision, and the ledger asks for another rehearsal if that has changed. Stages, completions and catch-ups already repeated theirs.
- Cost: One field in the revert's ledger entry.
- Test: `TestRevertIsRehearsedAgainIfThePolicyGainsAScenarioDuringItsRehearsal`
