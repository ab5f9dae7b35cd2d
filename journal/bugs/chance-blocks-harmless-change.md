# chance-blocks-harmless-change

- Found by a developer, at a6dcb8e; part of known bug 18.
- Got: 18% less CPU on all services fails `changed-restart-loop`. Of 8 blocked common-sense changes on seed 30000, 4 had means of 0.4 to 1.3 over 32 replicates.
- Cause: Three or four accidents in 12 pairs earn the points of a failure, whatever the variance. This change also scores 7.9 in every pair at the recorded load.
- Attempt: A failure needed a mean that exceeds the margin by two standard errors. None of those five failed, but harmful changes passed with an approval too,
  against the promised rule. That is undone for suspects of the first pair; see first-pair-suspect-only-needs-approval. It holds for all others.
- I traced both cases for a fault of the model, and found none. The cheaper service scales in from five hosts to four, or from six to five, before the fault takes two.
  The scenario as written then fails 32% of the requests instead of 1%, or 9% instead of none. That recurs in five of twelve pairs, so the promised rule must fail it.
- Fix: [Model version 7](../one-page-rule.md) fails a subject only on its interval, or after 32 pairs on a severe mean or on three quarters of its scores. Neither case fails, and none of 1,077 harmless changes on new seeds.
  No test has an error rate of 0: of 960 common-sense changes, 2 fail that the oracle calls harmless.
- Test: TestALowerCostDoesNotFail.
