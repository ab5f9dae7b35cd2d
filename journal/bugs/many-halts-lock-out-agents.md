# many-halts-lock-out-agents

- Found by: an independent tester (a model).
- Symptom: Agents with 2,400 halts could not connect.
- Cause: Their presence exceeded its limit.
- Failed attempt: A relay passed on only the newest 512 confirmations. After a server's restart, older halts stayed unconfirmed.
- Fix: Halts do not count toward that limit, and a relay bounds its messages by bytes.
- Second fix: From about 55,000 halts, a host's message exceeded the link's frame of 4 MiB. A presence now lists the newest 16,384, and a request the newest 4,096. The host obeys all.
- Tests: `TestHostWithManyHaltsConnects`, `TestMessageOfAHostWithAnyNumberOfHaltsFitsIntoAFrame`.
- Cost: beyond 16,384 halts in force, the oldest are shown as unconfirmed.
