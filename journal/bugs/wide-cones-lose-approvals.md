# wide-cones-lose-approvals (fixed)

- Found by comparing cones with exact pairs on fleet-wide changes; [the runs of a fleet-wide change](../wide-changes.md#cones-clear-only-what-is-far-from-the-margin) has the figures.
- Got: About a quarter of the verdicts that need an approval with exact pairs passed without one, with exact means of 1.0 to 4.1. Almost none gained one.
- Cause: From the fifth pair on, a wide change's cones have the fault times and strengths of three replicates, and lack some causes. Their mean is too low, and a mean of at most 1 cleared a subject.
- Fix: Wide cones clear a subject only if its interval after twelve pairs ends at 1 or below. They decide no approval. Exact pairs replace them unless they confirm a failure.
- Remainder: Harm that none of the three boundaries has, and that scores under 4 in the pair with the highest load, is a case of rare-harm-passes.
- Tests: TestOnlyHarmThatRecursWithoutTheSharedBoundariesFails, TestAWideChangeNearItsMarginHasTheVerdictOfExactPairs.
- Model version 8 ends that remainder: wide cones only confirm failures, and exact pairs replace narrow cones that clear a subject whose interval ends above 1.
  Tests: TestAWideChangeWithHarmAtOnlyTheUnsharedFaultTimesIsBlocked, TestExactPairsDecideASubjectThatNarrowConesBarelyClear. [The cost](../parts-and-references.md#cones).
