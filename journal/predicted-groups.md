# Time Warp for a narrow candidate that spreads

## Question

At the large size, a narrow candidate that spreads takes 10 to 15 s on one core, and sets the wait of its change. Does it end sooner on eight one-core
machines that each hold its control's log, than on one core or in lockstep? Which limit on speculation is best there, and what does a lost member cost?
Only separate machines can show that: on one machine a round is ten times cheaper, and the shards share caches.

The fleet is `busy` with 470,000 instances on 40,000 machines and seed 11. The changes multiply one large service's `cpu_cost` by 1.02. Only four of 36 shared controls take over 6 s there,
and most changes to services of over 100 instances spread in those. docs/internals/performance.md has the final table.

## Where the prediction comes from

| Option | Outcome |
|---|---|
| Prewarm controls on fixed groups, which keep boundary logs, as the prototype proposed | Not built. Each such control would execute a second time, on eight machines, and one lost member loses the predictions. |
| The holder sends its log | Not built. A heavy log has 60 to 90 MB, and every shard receives nearly all of it: several seconds at the measured 40 MB/s. |
| Holders of the ordinary log derive their shard's batches (**chosen**) | Any eight holders form a group, and any of them can take over any shard. A log lacks the order within a tick, so predicted shards sort their messages by stream. |
| Predict a fleet-wide candidate from its control | 2,160 rounds, as in lockstep: 17.7 s against 14.3 on one core, once. A replicate was not tried; it differs more. |

Two members with different predictions would give a wrong result, and holders may have the control on different configs. So they first compare digests of their logs' messages.

## Limits on speculation

Eight one-core machines, single runs, whose times vary by a quarter. A cell has seconds, and core-seconds.

| Rule | `surge-fleet` | `bad-value-1` |
|---|---|---|
| One core | 15.1; 15 | 10.5; 10 |
| Lockstep | 20.5; 43 | 11.2; 33 |
| The existing window | 21.0; 68 | 20.9; 66 |
| And at most 64 Ki words of input in a round | 15.1; 44 | 12.4; 45 |
| At most 16 Ki (**kept**) | 13.6; 45 | 12.3; 43 |
| 64 Ki, and a window that falls to a quarter after a short gap (not kept) | 12.3; 45 | 11.2; 42, with 125 more rounds |
| 64 Ki on four machines (not kept) | 13.1; 26 | 13.4; 29 |
| 16 Ki, and lockstep below a window of 16 (**kept**) | | 13.0 and 11.9; 35 and 34, against 12.9 and 10.9; 45 and 44 |

The existing window was my wrong guess. It is widest when the fault begins, and then repeats up to 32 of the most costly ticks in each round.
The last row costs a little time on that network and saves a fifth of the CPU, which is the time on a fast one.

## Where the time goes

`surge-fleet` on eight machines, 10.8 s, from the coordinator's clock and profile:

| Ticks | Rounds | Seconds | Its CPU | The rest |
|---|---|---|---|---|
| 0 to 1,080, before the fault | 40 | 1.0 | 0.7 | |
| 1,080 to 1,440, the surge | 360 | 5.9 | 3.0 | Rounds, 32 MB of frames, and the slowest machine |
| 1,440 to 2,160 | 720 | 3.5 | 1.2 | Rounds |
| Collecting the records | | 0.4 | | |

The limit is an eighth of one core's 13 s. Three things stand in the way. Every shard executes the whole platform, which was 1.6 s of its 4.9. A run that has spread never returns
to its control, so every later tick takes a round, however light it is. And a saved state has about 10 MB, so a rollback costs as much as three slow rounds.
Deriving 64 ticks at a time took another 0.5 s, mostly to grow buffers; it is 8 now, which was not timed by itself.

The estimate was 1.2 to 2.9 times as fast as one core. On the slow network it is 0.7 to 1.45, and on loopback 1.6 to 2.0, where lockstep is as fast as Time Warp.

## The scheduler

A group is only ever a further attempt, on idle cores, and the leader measures its overhead. On 24 one-core workers of one idle machine, with only `surge-fleet` prewarmed, three changes
were rehearsed under that scenario with groups and without, once. Their trace digests are equal.

| Seconds from the submission | With groups | Without |
|---|---|---|
| Until the first candidate has ended | 24.8 (no group started), 10.8, 8.2 | 16.4, 11.5, 14.2 |
| Until the verdict | 37.4, 24.5, 10.6 | 26.8, 23.2, 16.9 |

That is too few runs on too noisy a machine to state a gain in the wait. In the first, the differential attempt already took 7.8 s instead of 4.6.

| What failed | Change |
|---|---|
| A differential attempt took up to 16 s, and then spread | A full run starts beside it at a quarter of the control's cost |
| With a prior overhead of 2 s, a burst would start all its groups before the first had ended | One group at a time until one has been measured |
| On 500 machines, a group that stood in for a long differential attempt became the only attempt, and took 28 to 37 s where one core takes 14 | A group does not count as an active attempt, and follows only a full run on one core |
| There, runs that moved to idle peers by their own estimate took over 30 s instead of 15. A fault's ticks had looked like a minute of remaining work. | That rule is deleted |

## Lost members

On eight machines, with the digest of one core in each run: 11.6 s without a fault, 14.8 s with a member killed after 2 s, and 22.2 s with a further one frozen near the end.
A group has no checkpoint, which would take about 10 s of its budget of 1 MiB a second. The attempt on one core bounds the wait instead.

The restart storm on 200 processes of one loaded machine afterwards had a longest GVT stall of 0.35 s, once. No group can start in the burst at the reference size, whose controls take
under a second; that burst was not timed for this change.

## A deadlock between two runs

Two runs with `--partitions 4` each had a shard on the other's coordinator. The leader then lowered both priorities, while the shards kept their cores at the earlier one,
so each coordinator paused for the other's shard. Passing each new priority to the peers would leave a race, and a paused run would still keep idle cores. A run on several workers now never pauses.

## Deleted tests

TestOnlyARunWithMuchTimeLeftIsSpread and TestSlowRunMovesToIdlePeers pinned the deleted rule. TestLongRunThatSpreadsGetsAGroupOfItsOwn, TestNoGroupStartsWhereItCannotPay and
TestCandidateExecutesOnTheMembersThatHoldItsControl cover its replacement. A fleet-wide run of over a minute, such as a lasting collapse, now always stays on its worker.

The separate machines took about 4 core-hours.
