# fault-checker-lacks-changes-of-the-gate

- Found by `scripts/check-faults`, seed 1607.
- Symptom: The checker ended with "no client submitted this change and scenario", and compared no further verdict.
- Cause: A fault of the harness. The gate builds the change of a catch-up's rehearsal itself, and the checker knew only clients' changes.
- Fix: The final reads fetch the input of every rehearsal. The checker finds each change by its digest, and compares these verdicts with the sequential engine too.
- Failed attempt: Fetching only the rehearsals whose submitter is the gate. A revert's rehearsal has its requester as submitter, so seed 1608 still failed.
- Test: TestVerdictOfAChangeThatTheGateBuiltIsCompared.
