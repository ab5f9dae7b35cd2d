# cut-off-server-blocks-incident-and-resume

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: with the first server cut off, each incident was refused, and `resume --all` cleared nothing and exited with 0.
- Cause: a list of halts from stale state was not marked.
- Fix: it has `stale`, which the client treats as `unavailable`. Such a server no longer answers `not_found` for a halt.
- Test: TestListHaltsSkipsAServerWithoutAMajority, TestAnIsolatedServerStatesNoStaleFact.
- Cost: none.
