# repeated-apply-skips-stages

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: An apply that was repeated 36 s after a refused write replaced all pods under a halt.
- Cause: The record was abandoned 40 s after the first admission, while the second write was in flight.
- Fix: Each admission updates the record conditionally, and restarts the timeout.
- Test: `TestRepeatedAdmissionRestartsTheTimeout`.
- Cost: None.
