# Time Warp and the conservative alternatives

## The problem

A run must split over processes and still give the sequential engine's digest. This entry was started before the
model existed, from the project's research notes. I did not open the original papers; the algorithms are named
as they are commonly described.

| Algorithm | Needs | Expected on the fleet model |
|---|---|---|
| Chandy-Misra-Bryant | Null messages on every channel; lookahead on every cycle | Hubs connect every partition with every other, and the lookahead is 5 ms against a 10 s tick: thousands of null messages per tick and channel. Not built. |
| YAWNS (synchronous windows) | One global reduction per lookahead window that has an event | About two round trips per tick, also when almost nothing happens. Built. |
| Time Warp | State saving, anti-messages, GVT | No waiting in quiet periods; rollbacks in a fault, when every tick has cross-partition events. The production engine. |
| Breathing Time Warp | Time Warp that holds risky messages | Taken as one throttle (held output). |
| Unified virtual time | Conservative where provably safe, optimistic elsewhere | Taken: safe steps save no state. |

Published PHOLD comparisons say the same: conservative wins with a long lookahead, Time Warp with a short one or a
slow network, and saving state on every event costs a factor of three.

## Decisions

- **One step per (LP, time)** rather than one per event. The fleet has masses of equal timestamps; this removes
  tie-breaking from the queue, and a rollback needs only a time, not a position among ties.
- **Vector counters** in Mattern's algorithm. The plan was scalar (sent, received) sums, which need another wave
  whenever a frame is in flight. With frame counts per destination every wave gives a GVT, and a partition knows
  locally when it has received everything. That knowledge is what makes a step provably safe, so the conservative
  engine became a few lines in the same partition, with the same links and checkpoints. The price is one varint per
  partition in each GVT frame.
- **Rollback at the front of the queue.** A straggler or an anti-message is only queued on arrival. An LP then
  rolls back once per batch, rollback never recurses, and the queue's minimum covers all pending work for GVT,
  unresolved lazy cancellations included.
- **A failed LP stops and the run goes on.** Stopping the run at the failure would need a global cut to stay
  deterministic.
- **Summed step hashes** instead of one hash per span. Any interval's hash is then a difference of two prefix sums,
  and the hash rolls back as 16 bytes of state.

## What the network simulator found

It runs random models under random layouts, delay, reordering, duplication, forced rollbacks, throttles and
checkpoints. The first version of the engine had two defects:

- A checkpoint still in progress at the end time kept the last calls from being committed (seed 484).
- Held output can make the safe horizon equal to GVT. A checkpoint cut there was taken at once, before the held
  events had been transmitted, and lost them (network seed 127). It surfaced only after I made holding start one
  period sooner; 750 models had passed before. The cut is now later than GVT.

It missed a third, because it gave partitions no clock: a partition that had stopped speculating (see
optimism-control.md) deadlocked against another's held output. A fleet run showed it before it was committed.
The simulator now gives each partition a random clock.

Of the defects that other kernels shipped, seven have a scripted test in `timewarp/pitfalls_test.go`, checkpoints of
restored runs have a random one, and pinned digests cover map order and differences between architectures.

After the history was rewritten, 100,000 further random models passed. To test the tests I planted eleven defects in
GVT, cancellation, fossil collection, throttling and checkpoints. Nine were caught at once, and the deadlock above
after I added a model whose speculation is always wrong. One is still not caught: keeping output held while a
checkpoint is in progress. The ordinary release rule appears to cover that case; the explicit flush stays.

## The comparison

Sixteen partitions, reference fleet, seconds for Time Warp against conservative. The first two columns are medians of
three on a quiet 32-core VM; the others are single runs on the loaded development machine.

| Scenario | One process, spinning | 16 processes | 2 ms round trip | 20 ms round trip | One core |
|---|---|---|---|---|---|
| `no-fault` | not run | 0.17, 0.68 | 0.66, 6.6 | 2.6, 31 | 0.04 |
| `zone-loss-1` | 0.35, 0.28 | 0.72, 1.13 | 4.9, 10.9 | 15, 44 | 0.39 |
| `restart-storm` | 0.27, 0.31 | 0.56, 1.12 (two runs) | 2.9, 7.8 | 3.4, 37 | 0.45 |

Time Warp needs a half to a twelfth of the rounds, so it wins wherever a round crosses a socket. It loses by a quarter
on `zone-loss-1` in shared memory, where rounds are cheap and the state it saves in sparse periods buys little. The
larger surprise is the last column. The model turned out about ten times cheaper than its prototype, and across processes
one core beats both parallel engines. See optimism-control.md for the critical path, and for the later rule that closed
the gap in shared memory.
