# Figures of earlier releases

These were the manual's figures, with their methods. [Performance](../docs/internals/performance.md) has the current ones, and defines the sizes, profiles and machines. **Bold** marks a target of that time that was missed.

## Cost of model version 6

Commit a6dcb8e and version 6 ran three times each on one machine: alternately for the burst, and on separate occasions for `calm`.

| Measure | a6dcb8e | Version 6 | Command |
|---|---|---|---|
| One service on `calm`: median seconds | 0.18, 0.19, 0.17 | 0.36, 0.34, 0.34 | `scripts/bench-rehearsal 40000 3000 60000 9811` |
| All services there: seconds | 1.1, 1.0, 1.0 | 4.1, 3.9, 3.9 | |
| Longest wait of a `busy` burst: seconds | 20, 20, 18 | 130, 106, 97 | `scripts/bench-burst ./twin 31` |
| Its core-seconds | 717, 698, 660 | 3,529, 3,144, 3,088 | |

The remaining sections describe 0.3.0 (a6dcb8e), which compared fewer pairs and had no cone pairs, except where they say otherwise.

## One rehearsal

`scripts/bench-rehearsal 40000 3000 60000 9811` times the CLI on `calm`, with 3 servers and 8 workers on one machine. The seed was not tuned on.
A **control** is a scenario's run without the change. Workers store most of them for later changes.

| Command | Seconds | Core-seconds |
|---|---|---|
| `snapshot create` | 1.8, 1.9, 1.9 | |
| `rehearse` of a safe change, right after that | 2.2, 1.6, 1.4 | 27, 17, 17 |
| One service, with controls stored: median of 30 changes | 0.19, 0.19, 0.18 | 1.8, 1.8, 1.7 |
| A harmful change | 1.4, 1.2, 1.3 | 24, 21, 22 |
| A widely called service | 0.4, 0.3, 0.3 | 4.5, 4.1, 4.0 |
| All services | 1.1, 0.9, 0.9 | 20, 17, 18 |
| The safe change with `--no-reuse` | 1.4, 1.2, 1.2 | 30, 26, 26 |
| `explain` | 1.1, 0.9, 1.0 | |
| `replay` | 1.2, 1.0, 0.9 | |

A worker's memory peaks at 220 MiB per core.

## Bursts on 128 cores

There are 16 workers of 8 cores and three servers, each on its own machine. With faults, the busiest worker or the ledger leader is killed or paused in each burst.
Each load ran once.

| Measure | Target | Result | `twin bench load --mode burst` |
|---|---|---|---|
| `busy`, with faults: median wait; p99 of 300 | p99 4 s | 2.1; **6.4 s** | `--profile busy --bursts 15 --seed 7 --period 14s` |
| Its median for one service; for all services | | 1.4; 4.2 s | |
| A harmful change's first failing verdict: median; longest of 60 | p99 2 s | 0.5; **5.4 s** | |
| Its share of the work on several shards; on several machines | | 3%; 0% | |
| `busy`, without faults: core-seconds of a burst | 400 | **612** | `--profile busy --bursts 4 --seed 21` |
| Its longest wait of 80; with two workers at a fifth of their speed and one paused | 30% more | 6.6; 7.1 s | |
| An urgent change to all services there: idle; behind a batch `cpu_cost: 10` | 1.5 times | 2.7, 2.7, 2.4; 2.7, 2.8, 3.1 s | `scripts/bench-urgent` instead |
| `calm`, with faults: median wait; p99 of 160 | p99 2 s | 0.4; **2.2 s** | `--bursts 8 --seed 2 --period 14s` |
| Core-seconds of a change to one service there: median | 3 | 1.2 | |
| `incident`, one change on each of five new snapshots: median wait | 4 s | 2.2 s | `--profile incident --bursts 5 --changes 1 --delay 0s --window 0s`, with every share 0 |

The longest waits on `busy` have two causes. A change that overloads 120 services has runs of up to 3 s, and no verdict comes sooner than one run.
A fleet-wide or hub change near a margin needs up to four rounds of replicates, of about 1 s each. A failed leader adds up to 1.4 s.

## 1,000 machines

There are 996 workers with one core and 3,600 MiB, and three servers and a client with 8 cores. Each run restarts the workers with empty disks, and uploads a new
`busy` snapshot 6 s later. Around the first submissions, 50 workers are killed and 50 paused.

| Measure | Target | Three runs | `twin bench load --mode burst --profile busy --bursts 1` |
|---|---|---|---|
| A burst: median wait | | 1.1, 1.2, 1.2 s | `--seed 200` to `202` |
| Its longest wait | 4 s | **5.6, 10.2, 4.2 s** | |
| The longest wait if the leader is paused too | 7 s | 5.4, 5.3, 5.1 s | `--seed 203` to `205` |
| 200 changes at once | 10 s | **12.2, 10.6, 10.8 s** | `--changes 200 --window 0s --seed 206` to `208` |
| 996 changes, without faults | | 27.0, 33.2, 26.4 s | `--changes 996 --seed 209` to `211` |
| That throughput per core, relative to 128 changes on 128 of the workers | 70% | 93, 76, 95% | `--changes 128 --seed 221` and `222` took 25.9 and 24.5 s |

The longest wait of each plain burst is the change that overloads 120 services, whose runs are the slowest on one core.

## Kernel

[The kernel's page](../docs/internals/kernel.md#benchmarks) describes the models and the commands.

### PHOLD

Million committed events a second on one machine: `twin bench phold --lps N --partitions P [--tcp]`, with `--end 2048` for the smaller size.
The target is twice the fastest other kernel.

| Partitions | Target | 16,384 logical processes | 131,072 |
|---|---|---|---|
| 4 threads | 35 | 38.9, 41.6, 37.0 | |
| 16 threads | 35 | **26.1, 33.6, 28.9** | 84.8, 99.1, 85.0 |
| 16 processes over TCP | 7 | 10.6, 10.3, 10.7 | 25.1, 22.9, 23.5 |

A step of the smaller size has ten events for each of 16 threads, so their synchronization takes most of its time.

### Restart storm

`twin bench storm --nodes ...` on 200 such machines. A stall lasts until global virtual time has passed its highest earlier value.

| Faults | Longest stall in seconds; the target is 1 | Work that commits; the target is 70% | Seconds |
|---|---|---|---|
| None | 0.37 | 85% | 26 |
| One process is killed, and one frozen | 0.99, 0.91, 0.82 | 86% | 26, 24, 25 |

### A fleet larger than a worker

`scripts/bench-divided-fleet` on `busy` at 400,000 hosts, once, with ten one-core workers of 600 MiB on a loaded machine. Every run used eight workers.
The workers' peak resident memory was 558 to 580 MiB, and all digests equal those of the sequential engine.

| Rehearsal | Seconds | Core-seconds | Core-seconds on the sequential engine |
|---|---|---|---|
| A safe change under 50 scenarios, while one worker is killed and one frozen | 473 | 1,852 | 855 |
| A change that collapses the fleet, under one scenario | 295 | 1,116 | 521 |

Those two rows predate cone pairs. The script's harmless fleet-wide change needs 32 pairs under `zone-loss-2`, of which 28 are cones. These are single runs on a loaded machine,
on seed 41 with `--platform-hosts 40000`. The sequential engine takes 509 core-seconds, and has the same digests.

| Workers of 600 MiB | Seconds | Core-seconds | Peak resident MiB |
|---|---|---|---|
| 8 | 245 | 577 | 560 to 591 |
| 16, of which one is killed and one frozen | **410** | 872 | 549 to **601** |

The workers have little room for the cones' logs, and so execute most of them several times.

On 128 separate machines with that limit, a safe change had only **34 of its 50 verdicts** at its timeout of 300 s. Their digests equal those on larger workers, and the peak memory was 566 MiB.
That run predates placement by group, and has not been repeated. With 16,000 hosts on 128 workers of 54 MiB that share 4 cores, all 50 verdicts take 57 s,
while four workers are killed and four paused.

## Controllers

`GOMAXPROCS=8 scripts/bench-controllers -fleet-seed 23` rehearses a change to one service, controls included, with the stock autoscaler and with
[Kubernetes'](../docs/reference/controllers.md#kubernetes-autoscaler) in turn. These are core-seconds of twin and the controller's processes together, on a loaded machine.

| Rehearsal | Target | Stock | Kubernetes | Ratio |
|---|---|---|---|---|
| `calm`, first use | 6 times | 10, 10, 12 | 32, 31, 34 | 3.0 to 3.2 |
| `calm`, on the next snapshot | 4 times | 11, 10, 12 | 25, 28, 28 | 2.3 to 2.8 |
| `calm`, again on that snapshot | 1.5 times | 10, 10, 13 | 12, 11, 13 | 1.0 to 1.1 |
| `busy`, first use | 6 times | 20, 22, 23 | 71, 68, 71 | 3.0 to 3.5 |
| `busy`, on the next snapshot | 4 times | 25, 21, 21 | 53, 53, 53 | 2.2 to 2.6 |
| `busy`, again on that snapshot | 1.5 times | 21, 24, 22 | 29, 29, 30 | 1.2 to 1.4 |

A repeated rehearsal finds all of its decisions stored. Other changes need new ones. With empty tables, the [burst with seed 731](../docs/internals/performance.md#a-burst-on-one-machine) took 1,563 core-seconds in this release,
**2.5 times** as much as with the stock autoscaler; the target is 2. Its longest wait was 57 s, and the median for one service 19 s.

| Four [bursts](#bursts-on-128-cores) on `busy` and 128 cores, with faults | Target | Result |
|---|---|---|
| Median wait; p99 | p99 10 s | 6.4; **19.6 s** |
| Core-seconds of one burst's rehearsals | | 1,020 to 1,217 |

Those are the servers' logged waits of `twin bench load --mode burst --profile busy --seed 7 --period 20s --controllers FLEET_YAML`. The amount of work
limits them.

## Scans and suggestions

The scan ran once on 16 workers of 8 cores, on a `busy` fleet with 30 planted loops:
`go test ./examples/incidents -run Recall -v -scan-services 3000 -scan-seed 31 -scan-cluster -scan-time-limit 5m`.
A planted loop gives ordinary services of matching sizes the calls, settings and utilization of an [example incident](../examples/incidents/README.md).

| Measure | Target | Result |
|---|---|---|
| Planted loops found | 27 in 5 min | 30, after 26 s |
| Findings that reproduce | All | 52 of 52 |
| Findings with a passing fix when the scan ends, after 293 s | All | **45**; 4 fixes fail their rehearsal, and 3 findings have none |
| Rise of the p99 wait of two bursts while the scan probes | 20% | 19%, from 5.4 to 6.4 s |
| The same for one burst on one machine, three seeds | 20% | 9%, 2%, 4% |

If planted services keep their own utilization and latency (`-scan-keep-load -scan-seed 13`), the scan finds 16 of 30. The other 14 then do no lasting harm in their incident's scenario.
With model version 6, on 3 cores (`-scan-services 300 -scan-loops 16 -scan-seed 77`), it finds 15 of 16, and all 56 findings reproduce. The other loop does no lasting harm.

`scripts/bench-suggest FLEET SEED 10` draws failing changes to one service. It ran on one machine, on three `busy` fleets with the seeds 51 to 53.

| Measure | Target | Result |
|---|---|---|
| Failed changes with a suggestion | 90% | 30 of 30 |
| Time of `twin suggest`: median; longest | Median 15 s | 4.0; 36.4 s |
| Suggestions that pass when submitted | All | 37 of 37 |

## Halts

A halt's time runs from the start of `twin halt --all` to the record of the last of 40,000 stand-in agents, each with its own connections.
The cluster had 24 virtual machines: 3 servers of 2 cores, 10 relays of 4, a client, and 10 machines of 3 or 4 cores with 4,000 agents each.
Delay and loss apply in each direction between all of them. `twin bench halt send` sent the halts.

| Condition | Target | Three runs |
|---|---|---|
| 25 ms and 1% loss: median of 34 halts | | 0.54, 0.54, 0.53 s |
| The slowest of those | p99 1 s | 0.70, 0.72, 0.82 s |
| 25 ms and 1% loss, while 12,000 agents restart | 5 s | 3.9, 3.5, 3.7 s |
| 75 ms and 5% loss, while 12,000 agents restart | 5 s | 4.5, 4.4, 4.4 s |

A restart counts from the launch of the agents' three processes, which is also when the halt is sent. It is bound by the TLS handshakes
of 4,000 agents on 4 cores. Those machines kept no sockets in `TIME_WAIT`, because repeated restarts otherwise use up their ports.

If the leader and four of ten relays fall silent as the halt is sent, it reaches 12,000 agents on one machine of 32 cores in 2.8, 2.8 and 2.7 s
(`twin bench halt --hosts 12000 --services 900 --calls 9000 --hosts-per-connection 1 --conditions site-lost --trials 1`).

## Servers

`go test ./internal/store/ledger -run NONE -bench YearOfHistory -benchtime 1x -timeout 0` takes 50 minutes and about 9 GB of disk. Its year has
35,000 recordings, 73,000 rollouts, a derived snapshot for each of 584,000 stages, and 33 million verdicts. All those snapshots share their chunk files.
The target is at most twice the cost of a new ledger, in the first three rows. These are three rounds on one server each, on a loaded machine:

| Measure | New ledger | A year of history | Ratio of the medians |
|---|---|---|---|
| CPU of an idle server, in cores | 0.053, 0.045, 0.039 | 0.085, 0.067, 0.058 | 1.5 |
| One stage, in s | 1.05, 1.04, 1.04 | 2.78, 1.79, 1.99 | 1.9 |
| CPU for a new host, in µs | 251, 283, 269 | 914, 350, 484 | 1.8 |
| Start, which verifies all checksums | 0.09 s | 33 s | |

The first round, just after the start, misses the target for a stage and for a new host.

With 1,000 [fake workers](../docs/internals/scheduling.md#load-benchmark), three servers on one machine save 17,200 to 18,500 verdicts a second, about 350 changes
(`CHANGES=3000 scripts/bench-servers --speed 4`, three runs).

## Import

`twin fleet import --preset kubernetes` from a Prometheus server with six hours of synthetic series, once each on a loaded machine.

| Pods | Services | Time | twin's CPU time | twin's peak memory |
|---|---|---|---|---|
| 677 | 60 | 7 s | 2.3 s | 125 MiB |
| 37,891 | 3,000 | 89 s | 97 s | 807 MiB |

Of 216 changes on the smaller fleet, only the 8 to `request_timeout` were [unverified](../docs/reference/evidence.md#unverified-keys), because the fleet does not state `max_retries`.
Of the 176 versions and flags, 12 failed with the default [envelope](../docs/reference/evidence.md#opaque-keys). They were on five services, and `twin suggest` found an alternative for each service.

## Console

`go test ./internal/cluster/web -run NONE -bench PageLoad -benchtime 1x` on `busy`, three times on one machine. The target is 1 s.

| Page | Median | Slowest of each run |
|---|---|---|
| Rehearsal, rollout, service, scan, cluster and the lists | 0.05 to 0.21 s | 0.44, 0.40, 0.45 s |
| The start button of a change to all services | 0.43 to 0.61 s | 0.58, 0.44, 0.69 s |
| First view of a scenario's charts, for a safe change | 0.09 to 0.12 s | 0.62, 0.57, 0.72 s |
| For a harmful change | 0.16 to 0.20 s | 0.60, 0.54, 0.57 s |
| For a change to all services | 0.23 to 0.29 s | 0.50, 0.36, 0.42 s |
| Second view | 0.09 to 0.14 s | 0.16, 0.14, 0.16 s |

A first view executes the scenario's runs again on a worker's idle cores, so it takes longer during a burst.

## Opaque changes before the express level

With 75% opaque changes (`twin bench load --mode burst --profile busy --bursts 2 --opaque-share 0.75 --seed 611 --fleet-seed 611`), a burst on one machine took 1,044 core-seconds with its
warming of 4.1 s. The median wait was 6.7 s, and the longest 33 s. That was model version 7.
