# default-field-replaces-all-pods

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: Adding `securityContext: {}` replaced all pods without a review, under a halt.
- Cause: twin takes it for a default, and Kubernetes hashes it.
- Fix: The mutating webhook keeps the old template for such an edit. If it has not answered, the edit is refused.
- Test: `TestStagesUnderDisturbances/spelling`.
- Cost: The stored template keeps its old spelling until the next real edit.
