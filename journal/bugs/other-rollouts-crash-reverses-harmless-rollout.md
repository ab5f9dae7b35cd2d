# other-rollouts-crash-reverses-harmless-rollout

- Found by: a tester (a model) of old clusters under load.
- Symptom: The halted canary of a crashing version was a host of an inert rollout's earlier stage. The inert rollout was reversed.
- Cause: A failing host counted whatever had been written to it since.
- Fix: Before a reversal, the stage is judged without the hosts that were healthy until a later open stage listed them. If that shows no failure, it waits.
- Test: `TestFailureAfterTheWriteOfAnotherRolloutWaitsForItsStage`.
- Cost: A harmful value whose only failures are on such hosts waits for the other stage's end before it reverses.
