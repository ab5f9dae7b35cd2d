# stage-ignores-admitted-edits

- Found by: a reader of the manual's limits (K27).
- Symptom: The webhook admitted a cut of a callee's CPU. Before the next recording, a rollout tripled the calls to it, and its stage passed on the old capacity.
- Cause: An admitted edit is no committed value, and only other admissions were rehearsed on it.
- Fix: A forward stage must also pass with the admitted modelled edits of the services that calls connect with its own. So must an incident's, and a revert.
- The revert of an ended rollout is rehearsed if a service that may depend on it has had a modelled admission since its end and since the recording (`revert-ignores-admitted-edit`). The command reads those from the history, and passes them to the push core.
- An admission can follow the start of a last stage's rehearsal. So the first admission of a review with a modelled edit must also pass with the changes of the running rollouts in related services.
  Voiding the stage's verdicts was rejected: it does not cover an admission during the bake, and steady edits would starve the stage.
  An admitted CPU limit is a factor on `cpu_cost`, so a `set` of that key in the same service replaces it in the rehearsal.
- Tests: those of `test/gate/admitted_edit_test.go`.
- Cost: twice the rehearsals of such a stage, from a modelled admission until the next recording, and one more for such an admission beside a modelled rollout. An incident counts [only the edits with a stage](refused-write-holds-incident.md).
