# stage-misses-harm-to-one-of-many-services

Found by a developer (a model), in the documents. [known-14](known-14.md) has two attempts with other thresholds.

Third attempt, with more information: agents also report their highest five-minute CPU of the last two hours. An excess weighs more if it is also over
that peak, and less otherwise. Fleet-wide rollouts to 4,000 hosts in `test/stagesim`, on the real traces, with seeds from 9000000:

| Weight above the peak, and below | Harmless, reversed for one service's CPU, of 2,500 | Double CPU in one service: not reversed within two stages, of 100 | Never reversed |
|---|---|---|---|
| Current rule | 3 | 92 | 21 |
| 1.1, 1 | 9 | 40 | 12 |
| 1.3, 0.85 | 9 | 32 | 11 |
| 1.1, 0.7 | 4 | 45 | 16 |
| 1.3, 0.5 | 3 | 39 | 21 |

None of twelve variants was kept. Each that lets fewer harmful rollouts complete reverses more harmless ones. The last row only reverses sooner, and lets a past peak hide harm.

No rule can reverse on the first host, as the test demands. In those traces, 318 of 393,600 ten-minute means are at least twice the preceding one.
So a harmless stage of 4,000 hosts has about three hosts whose CPU doubles.

Fix: The service's second host decides, and a decrease on other hosts is no evidence. [stage-evidence](../stage-evidence.md) has the numbers.

Fourth attempt, undone: A service's only host has no second sample, so its stage waited while the excess lasted. Of 422,400 starting points in those traces, these stay above a factor throughout, as the mean since then over the mean of as long before.
The share in parentheses is that of doubled values which do.

| Minutes | Factor 1.4 | 1.6 | 1.75 | 2 |
|---|---|---|---|---|
| 5 | 5,120 (99%) | 2,091 (97%) | 1,308 (92%) | 667 (50%) |
| 10 | 2,120 (99%) | 798 (96%) | 443 (90%) | 207 (38%) |
| 30 | 430 (98%) | 133 (94%) | 67 (86%) | 30 (25%) |
| 60 | 157 (98%) | 46 (93%) | 22 (84%) | 10 (19%) |

A factor of 1.6 therefore reversed after 30 minutes among up to 17 such services, and after an hour among up to 50. Either adds at most one false reversal in 181 rollouts, and one harmless host in 200 delays its stage by 5 minutes or more.
The table chose the constants; `test/stagesim` was not run on the traces again. Among the expected failure's 1,000 such services, an hour would still reverse a tenth of the harmless rollouts.
It [held the fix of an outage](one-host-cpu-holds-outage-fix.md), so the doubled CPU of a service's only host remains a limit.

Tests: `TestSecondSampleDecidesOnTheCPUOfOneServiceAmongThousands`, `TestServiceWhoseOnlyHostWasReimagedGetsASecondSample`, `TestRolloutDoesNotCompleteWhileAllHostsOfAServiceFail`.
Expected failure of what remains: `TestFleetWideValueThatDoublesTheCPUOfAServiceOfOneHostIsReversed` of `test/stagesim`.
