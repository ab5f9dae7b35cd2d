# revert-skips-host-moved-between-its-services

- Found as a lead by an independent tester (a model).
- Symptom: A host moved between two services of a completed rollout. No stage of the revert listed it, so it kept the value until a catch-up, or for good if the revert was aborted.
- Cause: The revert deleted its record of the previous service, and gave new records only to hosts without one.
- Fix: It replaces that record.
- Test: `TestRevertListsAHostThatMovedBetweenItsServices`
