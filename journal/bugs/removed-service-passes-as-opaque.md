# removed-service-passes-as-opaque

- Found by an independent tester (a model), as a lead.
- Symptom: A diff that deletes a workload's Service had only opaque keys.
- Cause: No field of a Service had a role.
- Fix: Its removal needs an approval.
- Test: `TestRemovalOfAServiceIsNamed`.
