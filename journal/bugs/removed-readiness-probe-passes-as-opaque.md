# removed-readiness-probe-passes-as-opaque

- Found by an independent tester (a model).
- Symptom: Deleting the only readiness probe passed, although each update is then an outage.
- Cause: Only a slower probe was reported.
- Fix: The main container's loss of its last readiness or startup probe needs an approval.
- Test: `TestRemovalOfTheLastReadinessGateIsNamed`.
