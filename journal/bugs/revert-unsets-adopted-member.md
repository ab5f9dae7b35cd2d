# revert-unsets-adopted-member

- Found by: a tester (a model), once after two restores (K99). Seeds 169 and 207 of `TestRepeatedRestoresOfARandomHistoryLoseNoValue` reproduced it.
- Symptom: A revert removed `db.port` from a host, although that value had been adopted before the rollout.
- Cause: The host had lacked `db` at its first report, which stands for all members. The adoption did not exempt the member that it took from the host's drift. It needs no restore.
- Fix: The adoption adds it to `Host.CapturedMembers`.
- Test: Those seeds. The same search found no lost removal of a mapping that an adoption missed, apart from revert-after-restore-skips-caught-up-host.md.
- Cost: None.
