# agent-reads-secret-of-other-service

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: The agent of a host that the recording lists under `web` starts with `--service message-db`.
- Got: Its config file gets the secret of message-db at once.
- Cause: internal/push/rollout/reconcile.go:75 trusts the service in the request.
- Fix: While the recording lists a host elsewhere, it gets no secret, and other values only in catch-up stages. Cost: a moved host waits for a recording.
- Test: TestHostOfAnotherServiceGetsNoSecretAndNoExemption, TestHostIsNotNewAfterNamingAnotherService.
