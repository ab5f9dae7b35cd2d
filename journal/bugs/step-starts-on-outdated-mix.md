# step-starts-on-outdated-mix

- Found by: a reader of the manual's limits (a model).
- Symptom: A reverse stage during another rollout's rehearsal, or a second abort, adoption or edit of `fleet.yaml`, left that step's verdicts valid for a mix that no longer existed.
- Cause: Only the start of a rollback counted as an intervention, and interventions voided one pass of a step, because they are counted for the whole fleet.
- Fix: A reverse stage with a modelled value, or a change of the committed or stated modelled values, voids every pass of the steps that it can affect.
- Test: `TestRulesOfInterventionsDuringARehearsal` and `TestLiveMixesHaveTheValuesOfTheFiles` of `test/pushsim`.
- Later, by a developer: a step could start on the previous recording while the leader loaded a new one. A pass now waits for that load, unless the recording is lost, and the ledger checks the latest recording at the step's commit.
  That delays a step by the load and one rehearsal. Test of the wait: `TestPassWaitsWhileTheLeaderLoadsANewRecording`.
- Cost: A step can wait for the end of a related rollback, if its rehearsal outlasts the reverse bakes. A recording with the same `fleet.yaml` voids only one pass, because it changes no mix.
- Incidents first kept the single repetition, so that no rollback could delay them. Their passes are now void as well, and the checker of `test/pushsim` has lost its excuse for them.
  After a reverse stage has voided one, the related reverse stages wait for the repetition: for twice the duration of the voided rehearsal, and at most 2 minutes.
- Tests: `TestEveryRelatedRollbackVoidsThePassOfAnIncident`, `TestIncidentDoesNotWaitForTheEndOfARelatedRollback` and `TestStalledRehearsalOfAnIncidentDoesNotStopARollback`.
- Cost of that: During a related rollback, an incident's step can take two rehearsals, and delay one reverse stage by one.
