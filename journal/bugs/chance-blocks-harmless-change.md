# chance-blocks-harmless-change

- Found by a developer, at a6dcb8e; part of known bug 18.
- Got: 18% less CPU on all services fails `changed-restart-loop`. Of 8 blocked common-sense changes on seed 30000, 4 had means of 0.4 to 1.3 over 32 replicates.
- Cause: Three or four accidents in 12 pairs earned the points of a failure, whatever the variance.
- Fix: A failure needs a mean that exceeds the margin by two standard errors, and gets up to 32 pairs for that. If it then has only the points, the change is unverified. None of those five fails.
- Open, as `chance-requires-approval`: three of the five still need an approval, the first because its harm recurs at the recorded load.
- Cost: Harm near the margin may need an approval instead of failing, and then does not stop a stage of an approved rollout.
- Test: TestALowerCostOfAllServicesPasses, TestAMeanAboveTheMarginThatChanceCanExplainStaysProbable.
