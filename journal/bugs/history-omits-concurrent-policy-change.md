# history-omits-concurrent-policy-change

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: the history omitted a limit that a concurrent policy had reset.
- Cause: the difference was computed from a revision that the command did not check.
- Fix: the command names that revision, and the server compares again if it is outdated.
- Test: TestACommandIsRefusedOnceItsPremisesAreOutdated.
- Cost: none.
