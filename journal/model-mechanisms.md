# Mechanisms from a running system

## Problem

Against real HTTP servers near their tipping points, the model of bc927a7 agreed in 162 of 220 experiments, and 46 of its 58 errors were false passes.
All labels here are model-labelled. These experiments were used to choose the mechanisms, so none of the figures is a held-out accuracy.

## First experiments

| Queue mechanisms on a chain of three tiers, cumulative | Wrong of 82 |
|---|---|
| None | 23 |
| Timeouts from the recorded median and 99th percentile | 16 |
| A finite G/G/c queue, with the backlog as state | 10 |
| Hosts that shed load keep answering probes | 9 |
| The autoscaler sees a one-minute mean | 7 |
| Deep probes fail independently; retries settle within a tick | 6 |

| Call mechanism | What was missed without it |
|---|---|
| Load is not damped in cycles, and is rounded to nearest | Collapses of 25 and 19 points: a 2.1x surge arrived as 1.94x |
| A request waits for its soft calls | Losses of 6 and 26 points |
| Hard callees outside a cycle fail independently | Half of the excess errors |
| The backlog counts requests, and each host has its own probe phase | 30 invented restarts |

## The testbed's development experiments

The majority of five simulated replicates was compared with one real run. The error is that of the failed-request share, in points.
The set changed while the testbed was built, so compare rows only within a group.

| Variant | Agree | Error | Kept |
|---|---|---|---|
| The mechanisms above | 97 of 107 | 3.42 | |
| Hosts that fail probes are unready for the autoscaler, even while the balancer fails open | 97 | | Yes |
| A slow machine is slow in every boot; boots are rounded up | 98 | | Yes |
| Random load in each tick | 95 to 97, against 99 without | 4.0, against 3.46 | No |
| Without one fleet whose real runs were distorted | 98 of 104 | | |
| Each removed host has its own drain time | 99 | | Yes |
| Rolling restarts take the oldest process first | 99 | 2.21 | Yes |
| More experiments | 122 of 132 | 2.82 | |
| Congestion stretches the latency distribution instead of shifting it | 123 | 3.59 | No |
| With that, a short queue of 4 or 8 requests per worker; expiry in the loss formula | 120; 119 | | No |
| Retries after a timeout are correlated, and late replies count as failures | 125 | 2.68 | Yes |

The last row predicts 28 of the 34 runs that never recover. The misses include collapses of a hub or a long queue, and runs that tip by chance.
Noise in the load lowered the agreement.

## Large fleets

With queues, one overloaded hub without load shedding can take a large fleet down. With the default service time of 50 ms everywhere, the `busy` fleet lost 27 to 30%
of its requests that way. With service times from its generated metrics, a zone loss costs 0.65% and a 1.5x surge 9.3%, and both recover.
No running system of that size has confirmed either result.

## What the transcripts found

- A fault's start and duration were rounded separately, so two steps of a load ramp could overlap by a tick and multiply.
- After a recorded push that changed `cpu_cost`, a replay added latency that the recording already had.

## After the held-out set

The model above agreed in 121 of the `final` set's 147 experiments (82%), against 96% in development. Its misses were then used, so every figure
below is fitted. Most rows were scored before the last real runs were stored, on 140 experiments. "Severe" counts the passing changes that cost 5 points,
and "error" is that of the failed-request share.

| Variant | `final`: agree of 140; false passes; false blocks; severe; error | `development`: agree of 164; error | Kept |
|---|---|---|---|
| Before | 116; 19; 5; 8; 9.16 | 157; 4.14 | |
| 1. A start's first probe and repair's deadline are compared in milliseconds | 121; 14; 5; 8; 9.15 | Not run | Yes |
| 2. With 1, repair observes hosts recovering one after another | 122; 13; 5; 8; 8.50 | 156; 3.61 | Yes |
| With 2, independent bursts in each tick | 124; 11; 5; 5; 8.65 | 150; 3.86 | No |
| With those, two latency classes on all calls | 124; 8; 8; 4; 8.66 | 149; 4.12 | No |
| With 2, two latency classes, for one hop only inside a cycle | 123; 12; 5; 7; 8.48 | 155; 3.67 | No |
| 3. With 2, two latency classes outside cycles | 123; 12; 5; 7; 8.44 | 156; 3.61 | Yes |
| 4. With 3, bursts that sum to 0 over each sample | 126; 10; 4; 5; 7.22 | 156; 3.62 | Yes |

| Variant | `final`, of 147 | `development` | Kept |
|---|---|---|---|
| Before | 121; 21; 5; 10; 8.8 | 157; 4.14 | |
| 3 | 130; 12; 5; 8; 8.12 | 156; 3.61 | |
| 4, with the classes' share in 64ths instead of 16ths | 134; 9; 4; 6; 6.90 | 156; 3.63 | Yes |
| The same with other random numbers | 133; 10; 4; 7; 8.52 | 155; 3.51 | |
| Each burst is taken back after a third of a sample, which needs only two draws | 132; 11; 4; 5; 7.52 | 154; 4.26 | No |
| The same with other random numbers | 134; 9; 4; 6; 9.02 | 152; 3.58 | |
| The same as two rows above, and the wait for a call includes its retries | 133; 9; 5; 4; 7.49 | 154; 4.23 | No |

Random numbers alone move the agreement by two and the error by 1.6 points, so the error of 6.90 is partly luck, and the last row is no clear gain.
Likewise, 40 of the 68 runs that never recover are predicted, but 30 with the other random numbers, and 28 before.

- **Starts.** A boot that ended in the deadline's tick used to win. A real host also needs a probe, so it loses with a probability that grows over the last
  probe period. That alone took the loops predicted within a factor of two from 0 to 4 of 4.
- **Recovery.** The first guess was that noise keeps a service overloaded. The real series showed restarts just as each overload ended: the circuit breaker
  resets while the last 40% of the hosts still await their probe, and restarting those renews the overload. In the model all hosts recovered within one tick.
  This is arguably a defect of the stock controller, which a delay before the reset would remove. The stored runs used it as it is.
- **Bursts.** Independent noise lowered the agreement, as it had before. The likely cause is that the recording's 30 s samples already contain the real noise,
  so it was counted twice. Only the variation within a sample was missing.
- **Latency classes.** Inside a cycle the slow class gains a wait in each round, which caused false blocks in `ring` and `cycle`.

Still missed: timeouts near a bimodal latency, which a log-normal distribution does not fit; sequential calls; retried calls, whose requests wait a multiple
of the timeout; and the correlation between making a call and being slow in the recording. These causes were inferred from the series, and not tested.

On `busy`, `BenchmarkRun` has under 0.1% more events, and its three runs took 0.94, 1.07 and 1.01 times as long on a loaded machine, with the two-draw bursts.

## A request-level simulation as the reference

The causes above were guesses, and fitting them gained little on new doses (85%). So the testbed's processes were temporarily replaced by a discrete-event simulation of each request,
under the testbed's own control loop. A run took 0.1 s instead of eight minutes. It was not kept. With the true parameters, it gives the limit that chance sets on the 293 experiments of `final` and `retest`:

| Predictor | Agree, of 261 | Severe passes, of 68 | Never recover, of 114 | Error |
|---|---|---|---|---|
| Simulation, majority and median of 9 runs; sleeps overshoot by 4 ms | 252 | 8 | 94 | 2.84 |
| The same with 6.5 ms; the recordings show about 5 | 246 | 5 | 99 | 2.37 |
| One run of the latter | 231 | 6 | 87 | 3.07 |
| The model before, first seed | 231 | 12 | 65 | 7.34 |

So even an exact simulator passes severe changes and misses the goal for recovery, and 2.5 ms per request moves its agreement by two points.

The model's variants were then scored in the same way, with the testbed's verdict rule on 9 seeds. "Simulated" is the error of the mean failed-request share against the simulation, on 475 experiments.
All of these figures are fitted. Random numbers move the agreement by about two, and the errors by about 0.1.

| Variant | Agree | Severe | Never recover | Error | Simulated |
|---|---|---|---|---|---|
| Before | 234 | 11 | 57 | 7.78 | 5.16 |
| All of the mechanisms below, with late replies counted as the testbed does | 245 | 5 | 95 | 2.80 | 1.82 |
| Without one: the recording keeps its bursts, and drawn ones sum to 0 per sample | 240 | 5 | 94 | 3.51 | 2.35 |
| A restart by repair ends a tick early | 244 | 7 | 82 | 3.40 | 2.33 |
| The delay is that at the tick's end, not its mean | 242 | 4 | 92 | 3.37 | 2.32 |
| A request does not wait for its retries | 245 | 6 | 86 | 3.17 | 2.07 |
| Half as much clustering of timeouts | 242 | 6 | 93 | 2.78 | 1.79 |
| A process is fully cold for its whole first tick | 244 | 5 | 92 | 2.75 | 2.01 |

At earlier stages, treating congestion as a constant delay raised the error from 3.98 to 4.47, and applying the arrivals' bursts to the backlog alone from 4.08 to 4.31.
The gamma distribution, the finite short queue and the two delays were not measured by themselves. About two points of the gain in the error come from counting late replies alike, and are no gain of the model.

- **Bursts.** A recording holds one sample of the noise, which every replicate shared, and a surge scaled it linearly instead of by its square root. Independent bursts had failed before because they were added to it.
- **Restarts.** Repair decides after a tick's traffic, but the boot counted from the tick's start. Restart loops near saturation thus ended too easily.
- **Distribution.** On 32 simulated services, a log-normal distribution through the median and the 99th percentile put 7% of an exponential service's requests above its true 90th percentile, and a gamma distribution 9%. Both fail on bimodal work, with 3 to 6%.
- **Clustering.** The earlier rule, that a retry after a timeout fails 20% more often, blocked harmless timeouts and understated harmful ones. Simulated retries timed out 1.2 to 5 times as often as the recording's requests would.
- **Random loss.** The formula was within a third of the simulated loss in most of 54 queues without retries, so it stayed.

| Also tried | Result |
|---|---|
| The true variation of the service times | No gain (error 2.78 against 2.71), so fitting it better is pointless |
| No damping in cycles | Long queues in a cycle collapse too early: 21 false collapses instead of 15 |
| Publishing latency from 8 ms instead of 31 | No gain |
| Bursts of service times 15% or 30% larger | The error rises to 2.98 and 3.45, and as many severe changes pass |
| Not counting late replies at the callee at all | The collapse of a soft callee then looks like load shedding, and is excused as restored traffic |
| Screening with four replicates before a scenario may pass, in an approximation of the verdict rule | Severe passes fall from 8 to 2, but the agreement from 244 to 238, at four times the cost of a pass |

On `busy`, whose services have no bursts, `BenchmarkRun` has 0.5 to 1.2% more events. Its failed requests rise from 0.65% to 0.90% in a zone loss, and from 9.3% to 9.6% in a surge.
