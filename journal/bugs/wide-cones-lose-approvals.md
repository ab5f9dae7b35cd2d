# wide-cones-lose-approvals (open)

- Found by comparing cones with exact pairs on 88 fleet-wide changes; [the runs of a fleet-wide change](../wide-changes.md#accuracy) has the figures.
- Got: 15 of 4,400 verdicts, with exact means of 1.0 to 3.0, pass without their approval.
- Cause: From the fifth pair on, a wide change's cones have the fault times and strengths of three replicates. Harm that needs others is in none of them.
- Attempts: That page has seven variants. The exact screening is restored under a fault on a fraction of the fleet, which lost the two severe cases. Exact pairs for every sporadic subject cost 56 full runs a scenario.
- Expected failure: TestAWideChangeWithHarmAtOnlyTheUnsharedFaultTimesIsBlocked.
