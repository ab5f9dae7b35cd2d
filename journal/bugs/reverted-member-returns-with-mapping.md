# A reverted value is stored as the host's own, causes false drift, and returns with a later revert

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. These are each pushed and reverted in turn: `unset: [db]`, `set: {db.pool: 1}`, `unset: [db]`. Nobody edits a file.
- Got: after the second revert all 4 hosts have drift, which refuses starts. After the third, hosts have the reverted `db.pool: 1`.
- Cause: the mapping keeps a key state after its revert. internal/push/rollout/hostconfig.go:239 takes the agent's write of a member for an edit of the mapping, and stores it as `Original`. Line 242 takes the member's revert for drift.
- Fix: Each watched key owns a disjoint part of the file: its value without the members that have their own state. Cost: a host's record has a state for each compared key. The first version lost an original when two nested keys became watched at once; the random test found that.
- Test: TestHostFilesFollowAnIndependentModel.
