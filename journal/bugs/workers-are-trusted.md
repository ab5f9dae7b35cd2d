# workers-are-trusted (open)

Found by a reviewer (a model). A worker can save a false verdict, which is permanent.

A server can check a verdict only by another execution, and audits do that for a sample. Considered: requiring two workers for each verdict.
That doubles the cost, leaves a cluster with one worker without verdicts, and stops no attacker: one worker certificate can open two sessions.
No fix exists without distinct worker identities and a quorum of them, which is a new feature.
The limit breaks no promise, because docs/reference/promises.md excludes processes that lie.

| Check | Result |
|---|---|
| Execute each verdict again in another session | Tried with `--no-reuse`, which does that: the second session repeats the invention, no alarm is raised, and the gate opens. |
| Require two certificates | `twin init` issues one for all workers, so those clusters would get no verdict. A name proves no second machine either. |
| Execute it again on a server | Servers run no controller executable, because they hold every secret. It would also move all of a start's simulation to three machines. |
| Check the trace's digest, or a sample | A liar simulates honestly and changes one result. A sample of k of 50 finds that with a probability of k/50. |

So every input that a server could compare comes from the holder of that one certificate, and no check can exclude the lie.

Test: `TestVerdictOfAWorkerThatSimulatesNothingIsRefused`, an expected failure, shows the open gate after two sessions.
