# console-omits-state

- Found by a tester of the console (a model), at 60fe4f96.
- Got: the service page lacked the badge "harmed", a resume did not say that a fleet-wide halt was overridden, the list of services never refreshed, a refused start offered a revert, and a rollout omitted its envelope and its approval. Smaller faults concerned dialogs, filters, repeated notices and the edits of a zone.
- Cause: each page derived its text from a part of the state.
- Fix: each shows what its documents say. The ledger adds a start's approvals to its rollout's history. A sign-out is repeated until a server has revoked the token.
- Test: TestDialogsAndBadgesFollowARolloutsState, TestARehearsalShowsWhatBecameOfItsChange, TestAZoneRepeatsNoEditOfItsService.
- Cost: none.
