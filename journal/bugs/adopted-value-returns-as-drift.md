# adopted-value-returns-as-drift

- Found by an independent tester (a model).
- Symptom: A host that made no request between an adoption and the next rollout of the key had drift again, never caught up, and refused all starts of its service.
- Cause: Only a host's report ended the drift in its record, and only while the adopted value was still desired.
- Fix: The adoption ends it in the same ledger entry. Drift that a corrected `fleet.yaml` has ended had the same cause, and now ends with the host's next report.
- Rejected: Hiding the latter before that report. The record does not tell it from an edit of an adopted value that has no rollout.
- Cost: An adoption rewrites the records of its hosts.
- Test: `TestAbsentHostCatchesUpAfterItsDriftHasEnded`
