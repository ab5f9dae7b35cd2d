# The gate's throughput

The target is 100 stages a minute at the reference size on 32 cores, with 50 scenarios and 200 rollouts, without delaying people's rehearsals.

## The problem

`BenchmarkStages` keeps a stage of one host due at all times on `busy`, while a person rehearses a change to another service every 2 s.
One run of 40 s, with 200 modelled rollouts and seed 7, gave 48 stages a minute at 15.9 core-seconds each. That used 40% of the cores, because all
modelled steps in one call graph conflict, and each took 1 s. The person's median wait rose from 0.55 to 1.5 s.
The same run with 200 versions was stopped before it had a result.

Versions do not conflict, so their stages fill all cores. They had `urgent` priority, so a person's rehearsal got a core only once no stage was due.

## Options

| Option | Judgement |
|---|---|
| One rehearsal for several stages, with bisection | Not built. The faults of some scenarios depend on the change, and one stage's benefit could hide another's harm. A wide candidate also needs full runs, about 50 core-seconds for the first pairs alone. |
| Conflicts only within a few calls | Not built: harm can travel further, so this weakens the evidence. |
| A pipeline (chosen) | A step's mixes assume up to four earlier stages. Its result counts once they have started with exactly those writes. So every rehearsal is the one that a serial gate would request. Other depths were not measured. |
| `batch` priority | Not built: under a steady load of people, a stage would get one verdict a minute. |
| `normal` priority (chosen) | The gate is one submitter, and gets a fair share. |

A completion or a revert is never assumed, because it changes the committed config. It drains the pipeline, which the benchmark does not show.
An assumed stage brings the measurements that its start would store. A failure on a mix with a stage that never starts does not count.

## Result

7ee726ba and 1b914980 ran alternately three times on 32 idle cores, with 30 rollouts, bakes of 5 s, 24 s of load and the unused seed 8802.
200 rollouts were not measured again: their first rehearsals take up to 3 minutes of each run. In the run above, the mixes held at most 32 of them.

| Measure | Serial and `urgent` | Pipelined and `normal` |
|---|---|---|
| Modelled: stages a minute | 62, 68, 70 | 85, 95, 88 |
| Core-seconds of a stage | 11.4, 10.8, 11.3 | 16.2, 14.1, 14.4 |
| The person's median wait, which is 0.6 to 0.8 s on an idle gate | 0.88, 0.71, 0.66 | 1.34, 0.71, 0.72 |
| The person's longest wait of 12 | 1.6, 1.3, 2.0 | 3.1, 2.8, 2.4 |
| Versions: stages a minute | No run ended within 100 s; the new ones took 80 s | 182, 190, 195 |
| Core-seconds of a stage | | 6.6, 6.7, 6.7 |
| The person's median and longest wait | | 1.3, 1.3, 1.4; 2.5, 2.8, 2.5 |

The priority alone explains the rows of versions, which assume no stage. Both changes are in the modelled rows.

I expected 120 modelled stages a minute, from the cores divided by the old cost. But a stage costs a third more in the pipeline. The likely causes are
that its controls start from the logs of an older mix, and that a run is slower while all cores are busy; I did not separate them. The gate is now bound by CPU,
and the next gain is to keep the logs of a stage's candidates, which are close to the next stage's controls.
