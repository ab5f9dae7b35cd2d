# Placement with cone pairs

## Problem

With cone pairs, a burst on 32 cores still took about 1,000 core-seconds. The workers' debug logs for seed 31 show about 1,900 full runs. Four fifths belong to the two fleet-wide changes,
and half of those to replicates after the fourth. About 230 repeat a run that another worker has executed.

## Changes

| Change | Evidence |
|---|---|
| Four replicates of a scenario are prewarmed on one worker | A narrow verdict's cones read all four logs. Not timed alone. |
| Candidates' logs and later replicates get a third of the cache | On workers of 4 to 6 GiB they evicted the first controls, which were executed again. |
| A narrow change starts 100 full runs before its submitter's older wide one, instead of 12 | On a cold recording it needs more than 12 controls. |
| A cone is predicted to cost a twentieth of its control | I expected the full run's cost to make the leader add holders. The repeated runs stayed at about 220, so that was not their cause. |
| A fleet-wide pair is placed at its own control, also if its faults depend on the change | It went to the fault-free one, so the prewarmed control was unused. Found by reading; not timed alone. |

The second and third, with fewer checkpoints and the first rejected option, took 1,132, 958 and 934 core-seconds, against 1,253, 1,168 and 992 in alternate runs. The host was busy in the first three runs, so the last pair is the best estimate.

## Rejected, and not built

- Blocked rehearsals going last across all submitters, not only their own. The median wait of a harmful change rose from 3 to 4 s to 11 to 15 s, and that of a change to one service did not clearly fall.
- Sending a log to another worker. A wide cone needs the candidate's and the control's, and the candidate often ran on another worker. That would save most repeated runs, about a tenth of a burst.
- Making a version wait for the running rehearsal of an equal one. In a burst, three further versions that overlapped or followed their first took 7 core-seconds in the median, instead of under 1.

## Other commands

`suggest` for a slow start takes 27 s on 32 cores. In a smaller run, half of its CPU time was controls of replicates after the fourth, for values near the margin. I did not change it.

Kubernetes' autoscaler makes a control cost 1.1 core-seconds instead of about 0.4. A third of that is in the adapter, and a fifth in twin's calls and lookups. A burst took over 2,856 core-seconds against 1,413 with the stock one,
at an earlier commit; its two fleet-wide changes reached the timeout of 100 s.

The console's first view of a scenario's charts took a median of 0.21, 0.25 and 0.65 s for a safe, a harmful and a fleet-wide change, and at most 1.3 s, on eight cores of a loaded machine.
