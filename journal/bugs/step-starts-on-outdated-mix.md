# step-starts-on-outdated-mix

- Found by: a reader of the manual's limits (a model).
- Symptom: A reverse stage during another rollout's rehearsal, or a second abort, adoption or edit of `fleet.yaml`, left that step's verdicts valid for a mix that no longer existed.
- Cause: Only the start of a rollback counted as an intervention, and interventions voided one pass of a step, because they are counted for the whole fleet.
- Fix: A reverse stage with a modelled value, or a change of the committed or stated modelled values, voids every pass of the steps that it can affect.
- Test: `TestRulesOfInterventionsDuringARehearsal` and `TestLiveMixesHaveTheValuesOfTheFiles` of `test/pushsim`.
- Later, by a developer: a step could start on the previous recording while the leader loaded a new one. A pass now waits for that load, unless the recording is lost, and the ledger checks the latest recording at the step's commit.
  That delays a step by the load and one rehearsal. Test of the wait: `TestPassWaitsWhileTheLeaderLoadsANewRecording`.
- Cost: A step can wait for the end of a related rollback, if its rehearsal outlasts the reverse bakes. So an incident's steps keep the single repetition. A recording with the same `fleet.yaml` also voids only one pass.
- Expected failure of what remains: `TestEveryRelatedRollbackVoidsThePassOfAnIncident`. No further fix was built: each one lets a rollback delay an emergency.
