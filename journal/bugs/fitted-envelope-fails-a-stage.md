# fitted-envelope-fails-a-stage (open)

- Found by a tester, with stand-in agents on generated `busy` fleets of 400 hosts and 30 services.
- Got: A version passes without an approval, and the gate's rehearsal of one of its stages then fails on the same recording. The rollout waits for two further recordings, and a second failure halts it.

  | Pushes, with stated stages and bakes of 1 or 2 s | Stopped |
  |---|---|
  | One at a time, seed 4242; one host, then 25% | 4 of 20, two of them before the first host |
  | Eight at once, seed 911; 25% | 3 of 8 |

- Cause: Fitting judges the envelope on all hosts, and takes the widest that passes. A stage has it on some hosts. The five failures that were examined had means of 1.0 to 1.4 margins,
  and a stage of a rollout without an approval fails even on harm that would only need one. One host of `geo-index` at 1.13 scores 1.0 in `zone-loss-1`, where all six score under 0.3.
  A likely reason, not verified: the autoscaler follows the mean, so it adds no host for the one that is saturated.
- No attempt yet. The options are to fit on the mixes of the stages too, which multiplies the rounds, or to narrow the envelope of a running rollout, which changes its digest.
  Passing such a stage would weaken the gate.
- Expected failure: TestAFittedVersionPassesOnTheHostsOfEachStage, with the default stages.
