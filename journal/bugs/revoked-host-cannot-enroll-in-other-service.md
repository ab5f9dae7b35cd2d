# revoked-host-cannot-enroll-in-other-service

- Found by a tester of access control (a model), at 60fe4f96.
- Got: an agent that moved to another service exited with 2 for up to 48 hours, and never read its new token.
- Cause: `EnsureCertificate` accepted any unexpired certificate.
- Fix: an enrolled certificate must also cover the agent's host and service.
- Test: TestARevocationEndsTheKeyThroughRenewalsAndEnrollments.
- Cost: none.
