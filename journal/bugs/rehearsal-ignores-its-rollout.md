# rehearsal-ignores-its-rollout

- Found by a tester of the console (a model), at 60fe4f96.
- Got: a reverted change had a green "A rollout can start". A pushed one had "needs approval", and the advice to multiply again. A queued or halted one was "rolling out".
- Cause: an admission knew only unfinished rollouts, and the page only their direction.
- Fix: a record maps each change to its newest rollout. The page, the lists, the CLI and the start's refusal use it.
- Test: TestARehearsalShowsWhatBecameOfItsChange.
- Cost: one record for each pushed change. Rollouts of earlier releases have none.
