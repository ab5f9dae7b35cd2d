# abort-omits-unreported-write

- Found by: `scripts/check-faults`, seed 5, on 8fb1db28, run by the project's promise checker (a model).
- Symptom: A host applied a stage, and was then cut off for 14 s. Its rollout was aborted meanwhile. Three stages of another rollout were rehearsed without that value on that host.
  It needed no abort: a timeout, a completion and a revert had the same gap.
- Cause: The ledger cannot know whether a host with a permit has written. The live mix had its last report once its stage baked or closed.
- Fix: `listLiveMixes` adds a mix with all unconfirmed writes, and one with none, if they change a modelled value that can affect the step. Waiting for the report would let a dead host block its services.
- Test: `TestRulesOfUnconfirmedWrites` and `TestLiveMixesHaveTheValuesOfTheFiles` of `test/pushsim`.
- Cost: One or two more rehearsals for such a step. A prototype needed one in 3% of the simulator's steps. Subsets of those hosts are not rehearsed.
