# caller-loses-reports-of-many-rollouts

- Found by: a tester of limits (a model), as a lead from the code.
- Symptom: If over 128 rollouts watched one caller, each answer to a survey displaced that to another rollout, whose judge then lacked the host's evidence.
- Cause: A presence holds 128 reports, and a server kept only the latest presence.
- Fix: A server keeps up to 4,096 displaced reports of a host.
- Test: `TestCallerKeepsItsReportsForMoreRolloutsThanFitIntoAPresence`.
- Cost: none below 128 rollouts. If more than 128 surveys reach an agent within one of its steps, the first ones are answered only by their repetition.
