# spare-host-keeps-getting-secrets

- Found by an independent tester (a model).
- Symptom: A recording listed a former host of a service as a spare. It still got that service's rotated password.
- Cause: Only members counted as listed, and a host that no recording lists stays verified.
- Fix: A spare is unverified, unless its certificate names the service or all hosts.
- Test: `TestHostThatIsRecordedAsASpareGetsNoSecret`.
