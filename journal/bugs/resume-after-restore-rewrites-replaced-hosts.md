# resume-after-restore-rewrites-replaced-hosts

- Found by: a tester of restores and upgrades (a model).
- Symptom: After a restore, `resume --all` gave a reverted value to all replaced hosts at once.
- Cause: `observeHost` took an unknown host for a new one unless its agent had written.
- Fix: In a host's first report after a restore, every difference is drift, unless the agent's data directory is younger than the restore. See [the rules](../restored-hosts.md).
- Test: the case of this name in `TestHostsAreTheTruthAfterARestore` of `test/pushsim`, and `TestRestoreOfARandomHistoryChangesNoFile`.
- Cost: One more ledger write for each host after a restore, and for each new host of a ledger that was ever restored.
