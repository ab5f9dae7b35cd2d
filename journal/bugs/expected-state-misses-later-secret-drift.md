# expected-state-misses-later-secret-drift

- Found by a tester of approvals (a model).
- Symptom: An approval with `expected_state` was accepted although a drifted secret had got another value since the read. The start overwrote that value.
- Cause: The state was a digest of the printed scope, which redacts secrets and names only the first hosts.
- Fix: The state also covers the drift that the approval would store. A plain digest would let a viewer test guesses of a secret, so the hashes of the permanent operator tokens are its key.
- Test: `TestTheStateOfAnAdmissionCoversADriftedSecret` in `test/gate`.
- Cost: While there is drift, creating or revoking a permanent operator token also changes the state.
