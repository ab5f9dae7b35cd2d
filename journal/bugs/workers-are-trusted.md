# workers-are-trusted (open)

Found by a reviewer (a model). A worker can save a false verdict, which is permanent.

A server can check a verdict only by another execution, and audits do that for a sample. Considered: requiring two workers for each verdict.
That doubles the cost, leaves a cluster with one worker without verdicts, and stops no attacker: one worker certificate can open two sessions.
No fix exists without distinct worker identities and a quorum of them, which is a new feature.
The limit breaks no promise, because docs/reference/promises.md excludes processes that lie.

Test: `TestVerdictOfAWorkerThatSimulatesNothingIsRefused`, an expected failure.
