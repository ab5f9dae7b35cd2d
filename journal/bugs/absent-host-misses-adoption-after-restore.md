# absent-host-misses-adoption-after-restore

- Found by: a tester of the operator's tools (a model), as a lead.
- Symptom: A host that was away during the adoption after a restore kept the backup's value, without drift. If it had the adopted value, that showed as drift.
- Cause: The adoption gave it an override with the value of its record, which was the backup's.
- Fix: A host that has not reported since the restore abstains, and so follows the new default.
- Test: `TestHostThatMissesAnAdoptionAfterARestoreGetsItsValue` of `test/pushsim`.
- Cost: None.
