# revoked-queued-start-blocks-its-replacement

- Found by a tester of commands (a model); a regression of approval-outlives-revocation.
- Symptom: After a token's rotation, its start still showed as queued, and refused the new token's start of that change. At its turn it was refused itself, so nothing was pushed.
- Cause: Only the start's turn read the revocation.
- Fix: A revocation ends such starts at once. Every start does so first too, which covers a demotion by the policy and a revocation whose server has crashed.
- Test: `TestAQueuedStartWithoutItsStarterBlocksNoReplacement` in `test/gate`.
- Cost: One more read for each start and revocation. After a demotion, the start shows as queued until the next start or its turn, also to a dry run.
