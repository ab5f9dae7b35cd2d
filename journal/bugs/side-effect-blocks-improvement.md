# side-effect-blocks-improvement

- Found by a developer, as the remainder of known bug 18.
- Got: 1% to 3% of common-sense changes fail, and more of the fleet-wide ones on very large fleets.
- Cause: They have a cost in the model that recurs in 32 replicates. Added hosts take the last spares, a restored timeout lets calls reach a slow callee, or the default stages restart a saturated service.
- Attempt: A stricter test removed the blocks by chance. Four screening pairs then found as many real side effects that one pair had missed. Only a further exemption would pass them, and it would pass real harm.
- On seed 80000, 25 of 960 fail. The oracle calls 6 of them harmful and 16 unclear, so a rule that passed all 3 others would still miss the target of 1%.
  A rule that also passed the unclear ones would need more evidence for a failure; chance-blocks-harmless-change has that attempt, which let harmful changes pass with an approval.
- Fix: Under [model version 7](../one-page-rule.md), the side effects of a fix and of added hosts need an approval instead. On new seeds, 18 of 960 common-sense changes fail, and the oracle calls 10 of those harmful.
  The price is that 78 need an approval.
- Test: TestOneMoreReplicaPasses, TestCallersMayRestartBrieflyForAddedHosts.
