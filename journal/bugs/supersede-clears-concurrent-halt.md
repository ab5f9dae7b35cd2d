# supersede-clears-concurrent-halt

- Found by: a tester of recorded histories (a model), at 47b591d7.
- Symptom: A proposer's superseding start aborted a rollout that an operator had halted about 20 ms before, and so cleared that halt.
- Cause: Only the admission read the halts of the superseded rollouts.
- Fix: The start names the halts that its admission has judged. A further one, or a revert, repeats the admission, and the ledger checks the halts at the commit.
- Test: `TestStartSupersedesNoRolloutThatWasStoppedSinceItsAdmission`
- Cost: None. If the gate had already halted the rollout, only the leader checks for a further halt, just before its commit.
