# What a start, a write and a read cost

## Problem

After [the first changes](push-at-scale.md), 40,000 hosts with 100 keys still missed three targets on 8 cores, and the benchmark had never run at that size.
`go test ./internal/bench/pushbench -run NONE -bench 'ManyKeys|Aged|Small' -benchtime 1x -timeout 0 -v` now gives every row, with the core-seconds of each role.
A reader fetches the whole rollout once a second, and a phase ends when the rollout's summary shows it. The services reload without a restart, so that a bake of 1 s passes.

## Time table

Three alternating runs on 8 cores of an idle machine, with a new seed: c01da7ff, then df21d3f8. Core-seconds are those of the median run.

| Phase | Target | Before | After | Servers | Relays | Agents | Workers |
|---|---|---|---|---|---|---|---|
| Start to first stage | 15 s | 29.6, 29.1, 29.4 s | 11.6, 11.5, 13.6 s | 62 → 25 | 18 → 4 | 35 → 17 | 7 → 4 |
| Stage of 4,000 | 5 s | 4.4, 4.4, 4.8 s | 2.8, 2.9, 3.4 s | 15 → 10 | 3 → 2 | 6 → 6 | 0 |
| Its rollback | 5 s | 9.4, 10.8, 10.8 s | 4.4, **5.4, 5.9 s** | 32 → 13 | 4 → 2 | 9 → 6 | 1 → 0 |

The client then stopped reading all 300,000 edits before a revert. On a loaded machine, the rollback has since taken **5.3**, 3.1 and 2.9 s.
The limit of the 8 cores is a phase's core-seconds divided by 8: 6 s, 2.3 s and 2.6 s. A start is above it because it is a chain of steps on the leader.

One or two runs on a loaded machine, where equal runs differ by up to a factor of two:

| | Target | Before | After |
|---|---|---|---|
| One further key on hosts with 100: start to first stage | 15 s | 28.5 s | **18.6 and 30.0 s** |
| Its stage | 2 s | 4.6 s | **3.0 and 2.8 s** |
| Its rollback | 5 s | 7.4 s | 3.7 and 3.5 s |
| 200 small rollouts, unread and polled | Equal | 94 and 99 s, with another script | 52.9 and 53.4 s; **62.8 and 70.9 s** |

Later, at 47b591d7 on 8 reserved cores, one further key took 13.3 s until its first stage, 1.7 s for that stage and 2.7 s for its rollback. A second run, whose servers were profiled during the start, took **20.7**, **2.1** and 3.1 s.

## Profiles of the start

Core-seconds in single profiled runs; the later one precedes the last changes.

| Role | Work | Before | After |
|---|---|---|---|
| Servers | Garbage collection | 21.6 | 8.1 |
| | The gate's steps, under the store's mutex | 10.3 | 4.2 |
| | Answers, with their decoding | 10.6 | 3.8 |
| | Applying reports and decisions | 5.3 | 4.3 |
| | Resolving the edits | 3.0 | 1.1 |
| | Documents of the rollout | 3.2 | 0.4 |
| Relays | All; before, 5.2 of it decoded messages | 18.0 | 5.9 |
| Agents | Encoding requests | 5.1 | 1.9 |
| | Decoding and handling replies | 5.3 | 1.1 |
| | Health checks of the stand-ins, once a second | 5.8 | 2.9 |

The guess was that the commit of each host dominated. It is a sixth of the servers' time. Two thirds of the 35 s were the leader's own passes over 300,000 edits,
several of them quadratic in the keys, and the rest was a start's timeout of 10 s, while requests expired and were repeated.

## Changes

- **Equal work is done once.** Services with equal edits share their targets, descriptions and encodings. A host's view keeps its planned write and what it lacks, and a service its count of holders.
- **Messages carry less.** A reply omits the keys that the request has, and an invitation to report names the new ones. A poll or such a report takes one link; its repetition takes both.
- **The leader paces reports:** at most 8,192 hosts are invited at a time, those of small starts first. A start's timeout counts from the last invitation that it may need.
- **A relay has two batches open** during a backlog. A server answers the copy of a committed request from the record.
- **The table of agents follows only changed hosts,** as do the presences and lifecycles that derive from it. A seeded test compares all three with full visits. It found that a shutdown notice also concerns the services that its host has left.
- **Reads leave the mutexes.** A document and `twin status` read 10,000 hosts at a time. Disconnected hosts, clones and expiring certificates have indexes.
- **A stage's snapshot replicates only its own chunks.** Each server used to read and hash the whole recording for every stage: 35 of 259 core-seconds with 200 small rollouts.
- **Permits expire:** the leader hourly deletes those beyond a host's latest 32, and those of removed hosts.

Four of them were switched off one at a time, in three rounds on a loaded machine. The others were timed only together, and their shares are from the profiles.

| Variant | Start | Core-seconds of the start, without workers | Stage | Rollback |
|---|---|---|---|---|
| All | 10.4, 11.0, 11.9 s | 42, 44, 48 | 2.7, 2.2, 2.2 s | 5.3, 3.1, 2.9 s |
| One open batch | 12.3, 10.1, 12.0 s | 43, 39, 46 | 3.4, 2.7, 3.1 s | 5.4, 3.4, 4.2 s |
| No pacing | 14.4, 16.6, 16.0 s | 82, 95, 89 | 2.4, 2.6, 2.3 s | 4.0, 3.5, 3.3 s |
| No keys in invitations | 11.6, 10.7, 11.0 s | 45, 45, 41 | 2.7, 2.5, 2.4 s | 4.4, 3.4, 3.7 s |
| Both links always | 10.6, 11.4, 15.0 s | 45, 51, 51 | 2.3, 2.7, 3.6 s | 3.0, 3.2, 5.2 s |

The last two gain little or nothing here, where a host's first request is empty.
With one further key on hosts with 100, single starts took 18.6 s and 70 core-seconds with both, 22.0 s and 87 without the keys, and 16.3 s and 70 with both links. That is within the noise.
The single link stays because it halves the polls, which are 8,000 a second at 470,000 instances; its gain there is not measured.

**Costs.** Behind a relay that has just paused, a poll or a report waits 3 s. A start on more than 8,192 hosts waits for all of their invitations, where it used to go on after 10 s without their values.

## Not built

- **Requests with only the changed values.** A server of 0.5.0 would take one for a host without keys, so it needs a negotiation, and a memory of each host's last report on every server. Encoding and decoding the values is now about a tenth of a start.
- **No commit at a start.** `Host.ReportedPaths` and `ReconciledPaths` decide which values are a host's own, and most rules of restores read them.

## Could other steps starve one?

A tester suspected `DigestModel`, which voids a pass whenever modelled values that can affect it have changed. Starts do not change it, and completions and reverts wait behind the step that they conflict with:
the case `completions-starve-start` of `TestEveryRolloutMakesProgress` runs those in a loop. Only adoptions, incidents and edits of `fleet.yaml` remain, and their values must be rehearsed.

## 470,000 instances

One run with all processes on 8 saturated cores, and agents that started a tenth at a time: a fleet-wide key had its first stage after 263 s, with two elections meanwhile.
Its 4,000 hosts applied it in 12 s, and its rollback took 32 s. The hosts' first reports were probably still arriving.
Of the servers' 700 core-seconds, 226 were garbage collection, 112 applied reports (mostly reads of their versions), 82 compactions, and 75 listed invitations.

On separate machines, a status held the presence mutex for about a second, and with it the relays' links. The indexes above followed from that profile.
So did two changes that are not timed: the confirmation of a halt no longer touches lifecycles or presences, and after a slow step the gate pauses for as long, up to 1 s instead of 0.2 s.
What still grows with the fleet: a service's summary is rebuilt when any of its hosts changes, a start or a revert plans all hosts again under the store's mutex, a stage's judge visits all hosts
of its services, and a halt's progress and a document visit all hosts, though in parts.
