# new-workload-digest-depends-on-secret

- Found by a tester of access control (a model), at 60fe4f96.
- Got: the public digest of a new workload confirmed a guess of its password. That of a large ConfigMap did too.
- Cause: both hashed secret values into a public key.
- Fix: a digest that depends on a secret is the value of a secret key.
- Test: TestNoPublicValueOfAReviewDependsOnASecret.
- Cost: none.
