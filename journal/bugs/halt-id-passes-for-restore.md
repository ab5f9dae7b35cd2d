# halt-id-passes-for-restore

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: a halt with the ID `restore-db` refused incidents, and marked the ledger as restored for ever.
- Cause: only the prefix was tested.
- Fix: only the generated forms count, which hold a cluster ID or an epoch, and a user's halt cannot have one. The author cannot decide it, because a restore renames users' halts. Commands apply this from ledger version 5.
- Test: TestAUsersHaltIDHasNoSpecialMeaning.
- Cost: none.
