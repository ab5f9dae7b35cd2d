# earlier-agent-without-keys-counts-as-new (open)

- Found by: a developer (a model), with random histories of restores.
- Symptom: After a restore, the resume writes the backup's config to a host that has joined since, if its agent is of 0.5.0 or earlier, and the lost ledger had named it no key.
- Cause: Such an agent sends the same request as a new one. Agents of 0.6.0 report `was_answered`.
- Not fixed: Giving every unknown agent of an earlier release drift would deny new hosts their config (restore-denies-new-host-its-config.md). For the same reason in reverse, such a new agent whose file is invalid at its start shows drift instead of getting the config.
- Expected failure: `TestResumeAfterARestoreSparesAnEarlierAgentWithoutKeys` of `test/pushsim`.
