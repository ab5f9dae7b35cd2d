# The CPU baseline during an outage

A stage compared a host's CPU with the time just before it. In an outage that is the CPU of a crashed process, so twin reversed the fix.
All figures are from `TestFixOfAnOutageIsNotReversedAndItsCostIsNoticed` or its predecessor, with the Google traces. The outage begins half an hour before the rollout.
The target was at most 2% of harmless fixes reversed, and 5% of doubled costs completing, in each row.

| Of 500 rollouts: harmless reversed / doubled CPU completes | 0.5.0 | A | D |
|---|---|---|---|
| 40% of the hosts down | 328 / 2 | 3 / 2 | 3 / 2 |
| 90% down | 441 / 2 | 9 / 9 | 4 / 2 |
| All down | 456 / 16 | 1 / 497 | 1 / 19 |
| 60% errors, at 40% of the CPU | 499 / 0 | 30 / 2 | 2 / 3 |
| 60% errors, at the full CPU | 0 / 2 | 0 / 77 | 1 / 18 |

- **A** (632a19db). A past CPU that overlaps an outage is unknown. After request errors the baseline is an interval, capped by the host's six-hour peak. Without that cap, 77 became 493.
  It leaves no comparison if all hosts were down, and the peak is too high for one row and too low for the other.
- **B.** No peak. The last stage compares the sum of the hosts' CPU with that before the outage, and waits above the envelope times 1.15. Of 200 doubled costs, 27 (all down) and 17 (full CPU) completed.
  I had expected noise in the demand to be the cause. Most of them were new hosts that diluted the failing majority, and readings during the wait that fell below the limit by chance.
- **C.** Only the original hosts count for the majority, the whole service's CPU counts too, and a wait ends only within the envelope itself. Of 300, 9 and 12 completed.
  Another 9 and 12 were reversed: a scale-down removed the waiting stage's only host, and with it the evidence.
- **D**, the choice. A lack of evidence does not restore an outage either. B and C were tuned on the seeds from 100,000; the table has those from 7,000,000.

The price is that 0 to 14 of 500 harmless fixes wait. During a wait before the completion all hosts have the value, and those that join get further stages.

## Why the comparison is at the end

The first host that recovers gets the requests of all others, so its own CPU says nothing, and a pause would keep the rest down. A sum is valid however the load moves.
A down host loses nothing by a costly version. Healthy hosts keep their own check in each stage. The simulation moves no load, so it does not measure this.

## The start of an outage

An agent knows when its health check began to fail. It cannot see request errors, so the leader searches the signals backwards, with doubling steps and three bisections, and sends that age in each survey.
A median or a quantile of the agent's history would need no query, but is the outage's own CPU once that has lasted long enough. The recording was the other candidate. It lacks the start of request errors too, and may be older than the last release.
