# empty-server-rejects-identity-token-of-halt

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: `twin halt` exited with 4, although the majority committed the halt.
- Cause: a recovering server refused an identity token on its own policy, and the client returned the first answer.
- Fix: stale state may admit a caller, but every refusal rests on a linearizable read. The client prefers a commit to a refusal.
- Test: TestAnIsolatedServerStatesNoStaleFact, TestHaltSucceedsWithAnyServerAndAnyCredential.
- Cost: a refused halt takes up to 3 s while a server is down.
