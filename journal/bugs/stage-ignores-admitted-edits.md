# stage-ignores-admitted-edits

- Found by: a reader of the manual's limits (K27).
- Symptom: The webhook admitted a cut of a callee's CPU. Before the next recording, a rollout tripled the calls to it, and its stage passed on the old capacity.
- Cause: An admitted edit is no committed value, and only other admissions were rehearsed on it.
- Fix: A forward stage must also pass with the admitted modelled edits of the services that calls connect with its own. An incident's does not, so that an edit which may never have been stored delays no fix.
- A revert that is rehearsed must pass with them too. Open: an admitted edit alone makes no revert need a rehearsal, because the push core does not know of admissions (`revert-ignores-admitted-edit`, an expected failure). That was not attempted.
  An admitted CPU limit is a factor on `cpu_cost`, so a `set` of that key in the same service replaces it in the rehearsal.
- Test: `TestStageIsAlsoRehearsedWithTheAdmittedEditsThatNoRecordingHas` of `test/gate`.
- Cost: twice the rehearsals of such a stage, from a modelled admission until the next recording.
