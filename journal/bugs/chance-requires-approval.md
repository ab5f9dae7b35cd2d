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
- Why common-sense approvals rose from 2.9% to 8.1% with model version 7: I classified those of 320 changes from seed 650000, of which 31 needed one.
  Nineteen are side effects of a fix or of added hosts, with means of 1.1 to 7, most of them in a loss of hosts or a surge. Version 6 exempted such harm, and so passed one of seven margins.
  Eight are rollbacks of a revert, three have no consistent harm, and one is the fidelity. I tried no exemption for the rollbacks: undoing a lower CPU cost after the service has scaled in is a real outage.
- Why every fleet-wide change on the busy reference fleet needed one, from all 32 scores of four changes of seed 530001:

  | Cause | Evidence | Now |
  |---|---|---|
  | The default stages restart a quarter of a saturated service | 3% less warm-up time exceeded a margin only in `no-fault` | twin fits the stages. On the fleet of seed 31 that change is a plain pass. |
  | A cheaper service scales in, and then lacks hosts in a zone loss or a surge | The same service has a mean of 1.6 with 2% less CPU and 2.8 with 4.5% less, so it is no chance | An approval stays. With 1% less CPU on the fleet of seed 77, no scenario needs one. |

  Clearing a subject whose interval includes 0 would end the approvals of 2% less CPU. It would also pass a service that scores 12 or more in 12 of 32 pairs, so I dropped it.
