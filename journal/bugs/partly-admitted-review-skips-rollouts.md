# partly-admitted-review-skips-rollouts

- Found by: a tester of the Kubernetes fixes (a model).
- Got: Once any object of a review was admitted, its CPU cut was admitted beside a rollout that tripled the calls.
- Cause: A partly admitted review skipped the running rollouts, although their stages see only its admitted objects.
- Fix: Each admission is rehearsed with them. A rollout whose first stage has failed its rehearsal still does not count.
- Test: `TestPartlyAdmittedReviewIsAlsoRehearsedWithTheRunningRollouts`.
- Cost: A rollout that starts between two objects of a review can leave it partly applied until the rollout ends.
