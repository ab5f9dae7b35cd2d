# intervention-uses-repeat-of-recording

- Found by: `TestPromisesHoldUnderSeededFaults` on a loaded machine: "stage 0 was not rehearsed on the newest recording". It is a part of K17, so 0.5.0 has it too.
- Symptom: Another rollout's revert voided a stage's first pass. A recording arrived during the second rehearsal, and the stage started on the older one.
- Cause: Interventions and recordings shared one bound on a step's repeats.
- Fix: A recording voids a pass once, whatever has voided an earlier one.
- Open: A second recording during the same step voids nothing, so that a slow step ends. By the code, a step can also start while the leader is still loading a new recording.
- Test: `TestRecordingVoidsAPassAlsoAfterAnIntervention` of `test/pushsim`. Cost: at most one more rehearsal of a step.
