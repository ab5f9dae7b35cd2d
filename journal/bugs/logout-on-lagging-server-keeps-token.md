# logout-on-lagging-server-keeps-token

- Found by a tester of access control (a model), at 60fe4f96.
- Got: `twin logout` reported success, and the token stayed valid.
- Cause: a server that lacked the sign-in took its own replica as final.
- Fix: it makes a linearizable read, and otherwise answers `unavailable`. The other public sign-in routes do so too.
- Test: TestAnIsolatedServerStatesNoStaleFact.
- Cost: none.
