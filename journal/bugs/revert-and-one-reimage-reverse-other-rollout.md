# revert-and-one-reimage-reverse-other-rollout

- Found by: a tester (a model) of old clusters under load.
- Symptom: A revert withdrew an inert value from the three hosts of its stage, and one was then reimaged. The inert rollout was reversed at once.
- Cause: `checkSurvival` took the withdrawn hosts for ones that had not stayed healthy.
- Fix: It skips a service with a withdrawn host in the stage. The checks of failed and lost hosts remain.
- Test: `TestOneReimageAmongWithdrawnHostsIsNoFailureOfTheStage`.
- Cost: None. If all of the stage's hosts are reimaged after the withdrawal, no record shows that withdrawal.
