# known-14

Found by a developer (a model), in the documents and the code.

**A harmful value is not always reversed within two stages.** [A second sample](stage-misses-harm-to-one-of-many-services.md) later fixed the case of its expected failure. The rest is a stated limit of promise 3.

Attempt: other values of `minSurprise`, in `test/stagesim` with generated traces, 2,000 hosts and seeds from 8000000. Wrong rollouts:

| `minSurprise` | Harmless, one service, of 3,000 | Harmless, all services, of 200 | Crash loop in one of all, of 200 | Double CPU in one of all, of 200 |
|---|---|---|---|---|
| 5.5 bits | 15 | 0 | 6 | 98 |
| 7.5 bits (current) | 12 | 0 | 6 | 169 |
| 9.5 bits | not run | 0 | 10 | 169 |

The lower threshold finds doubled CPU a stage earlier, but still misses it altogether in 16 of 200, against 21, and reverses more harmless values. It would
also change verdicts, because rehearsals call the same function. It was not kept. The hang, and the rates on the real traces, were not measured again.

Second attempt, on the real traces: 200 fleet-wide rollouts to 4,000 hosts in 300 services, with seeds from 9000000.

| Rule for one service's CPU | Harmless reversed | Double CPU in one service: reversed after over two of its stages | Never reversed |
|---|---|---|---|
| Current | 0 | 133 | 43 |
| Stages add up without a cap, and one host can decide | 2 | 78 | 36 |
| The threshold of a rollout to one service | 52 | 9 | 9 |

Neither was kept. The first still misses most of what the current rule misses, and doubles the documented rate of false reversals already with a tenth
of the fleet's services. The second reverses a quarter of all harmless rollouts: among hundreds of services, noise looks like this harm in some.
