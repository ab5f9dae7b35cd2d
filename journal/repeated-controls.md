# Repeated controls

## On a cold large fleet

On 496 one-core workers, 40 narrow changes that arrived before their recording was warm waited 48 s in the median. Their workers spent 8,500 of 18,800 core-seconds on controls that another worker had executed.

| Cause | Fix |
|---|---|
| A task that waits on a holder for a control of 7 s, predicted to take 3, counted as late. Its second attempt made another holder, which attracted further tasks that became late. | It is not late until some worker has finished that control. The attempt that computes the control still can be. |
| For the same reason the holders counted as stalled, and got company. | Only the backlog adds a holder of an unfinished control. |
| A worker that lacked a cone's boundary first executed the run without faults, as a base from which the boundary then spread. That was 1,360 core-seconds here, and 1,200 in a warm burst, in series with the boundary. | A boundary uses only a base that is stored. |

These are emulated: 120 one-core workers with the placement of a large fleet, 4,000 hosts, and runs that hold their cores for 64 times their CPU time. Twelve narrow changes arrive within 12 s, from 2 s after the upload.

| | Before | The first fix | All three |
|---|---|---|---|
| Repeated full runs of rehearsals | 355, 373, 403 | 403, 346 | 287, 282, 292 |
| Core-seconds | 2,850, 3,120, 3,130 | 3,020, 2,890 | 3,100, 2,690, 2,680 |
| Median wait, in s | 22.0, 23.0, 26.6 | 22.1, 19.3 | 35.3, 18.8, 16.2 |

The first run of the last column shared its processors with tests. I expected the first fix to remove most repetitions. It did not, because a third of them are copies of the run without faults, which every worker of a large fleet is meant to hold, and many others are holders that the backlog justifies.
The second fix was measured only in the scheduler's simulation, where four tasks behind a control of 12 s end after under 13 s instead of 14.7.

## On three workers of two cores

K109 reported that such a cluster idled for 30% beside queued tasks, and repeated 540 full runs. Those have two causes.

- **The idle cores** were those of attempts that waited. With one fleet-wide change at the reference size, 11.5% of the cores had no run beside queued full runs, and none lacked an attempt. [Spare attempts](spare-attempts.md) fill them.
- **The repetitions are evictions, and remain.** A fleet-wide change needs about 500 later controls of 5 MB, and stores 200 candidates. Three workers with 4 GiB keep 260 of those, so the next such change finds none.

With 4,000 hosts, a tenth of the cache, and two fleet-wide changes of one submitter, 460 full runs were repeated. I let later controls and references use any free part of the cache, beyond their third: 436 were, so I removed that.
The least recently used control is always the next to be needed. Keeping only the result of an evicted control would hold 2.2 times as many, but the leader knows a holder only by its log.
Eight workers of four cores have room for all of them.
