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
The doubled CPU of a service's only host remains a limit.

Tests: `TestSecondSampleDecidesOnTheCPUOfOneServiceAmongThousands`, `TestServiceWhoseOnlyHostWasReimagedGetsASecondSample`, `TestRolloutDoesNotCompleteWhileAllHostsOfAServiceFail`.
Expected failure of what remains: `TestFleetWideValueThatDoublesTheCPUOfAServiceOfOneHostIsReversed` of `test/stagesim`.
