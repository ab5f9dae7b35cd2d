# revert-of-unset-gives-secret-to-unverified-host

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: A rollout removed a password, and an unverified agent named that service. The revert wrote the service's password to it.
- Cause: A host whose image has a pushed value [returns to the value of the other hosts](image-keeps-reverted-secret.md), which then counted as its own.
- Fix: A secret of the other hosts is its own only while it is verified in that service. Any other host keeps its file, and has drift if it never was.
- Failed attempt: deciding that at its first report. The tester then got the secret with a host that had left the service.
- Rejected: refusing only the permit. An agent that then named another service would get the value as its own.
- Tests: `TestRevertGivesOtherHostsSecretsOnlyToAVerifiedHost`, `TestRevertGivesNoOtherHostsSecretToAHostThatHasLeft`.
