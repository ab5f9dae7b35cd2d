# chance-requires-approval (open)

- Found by a developer, as the remainder of chance-blocks-harmless-change.
- Got: About 4% of common-sense changes need an approval, because some harm is probable after 32 pairs, or recurs at the recorded load.
- Cause: A few collapses among many equal pairs. 3% less CPU scores 10 in three or four of 32 pairs, and 0 in the others.
- Attempt: I listed the 32 scores of the probable suspects on seed 50000, to find a bound that clears the common-sense ones. They have means of 1.0 to 2.9 and 9 to 25 points.
  Those of changes that the oracle cannot call harmless have 1.0 to 2.3 and 17 to 32, and one harmful change is only probable too. Each bound that clears the first group gives plain passes to the second.
- Expected failure: TestASlightlyLowerCostNeedsNoApproval.
- Attempts under [model version 7](../one-page-rule.md): Clearing a mean of at most 1 after 12 pairs lowered the approvals of 713 common-sense changes from 63 to 52, and is kept.
  Requiring a mean two standard errors above 0 lowered them by only 2 of 102, and would pass a collapse in 3 of 32 pairs, so it is not.
- Still open: Three collapses in 32 pairs look the same whether the change or chance causes them. In a chaotic fleet of thousands of services some subject nearly always has them.
  Only a bound that depends on the other subjects could clear those, and then an unrelated edit could hide harm. Expected failure: a subtest of TestNoiseInThousandsOfServicesNeitherFailsNorHidesAnOutage.
