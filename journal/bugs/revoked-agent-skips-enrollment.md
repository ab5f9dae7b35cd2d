# revoked-agent-skips-enrollment

- Found by: a tester of access (a model), twice.
- Symptom: A revoked agent that restarted with a new token within 5 s of its certificate's issue did not enroll for 12 hours. Nor did one whose first attempt found no relay.
- Cause: The agent took a young certificate for one that it had just got, and skipped the renewal at its start, which is what detects a revocation. It never repeated a failed one.
- Fix: It skips the renewal only if this process has enrolled, and repeats it after a transient error, with a delay that doubles from 5 s to 10 minutes.
- Test: `TestAgentThatRestartsRightAfterItsRevocationEnrollsAgain` of `test/gate`.
- Cost: About six more attempts of each agent that starts while no server answers.
