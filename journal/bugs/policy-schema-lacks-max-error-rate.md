# policy-schema-lacks-max-error-rate

- Found by: an independent tester (a model).
- Trigger: Validate the output of `twin policy show --json`, or the policy in docs/reference/changes.md, against `twin schema policy`.
- Got: The schema forbids `max_error_rate`.
- Cause: internal/fleet/spec/schema.go omits the field.
- Fix: The schema has the field.
- Test: `TestPolicySchemaAcceptsTheDefaultPolicy`.
