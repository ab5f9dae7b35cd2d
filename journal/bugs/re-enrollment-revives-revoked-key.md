# re-enrollment-revives-revoked-key

- Found by a tester of access control (a model), at 60fe4f96.
- Got: after a revoked host had enrolled again, a copy of its old disk got a certificate without a token.
- Cause: the agent used one key for every enrollment, and the server accepted a revoked one.
- Fix: a certified key is only ever renewed, without a token. An enrollment with a token has a key that was never certified, and the server refuses the host's revoked key.
- Test: TestARevocationEndsTheKeyThroughRenewalsAndEnrollments.
- Cost: a revoked agent of 0.5.0 must have its `enrollment-key.pem` deleted before it enrolls again; the refusal says so.
