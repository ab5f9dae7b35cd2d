# fitted-envelope-fails-a-stage

- Found by a tester, with stand-in agents on generated `busy` fleets of 400 hosts and 30 services.
- Got: A version passes without an approval, and the gate's rehearsal of one of its stages then fails on the same recording. The rollout waits for two further recordings, and a second failure halts it.

  | Pushes, with stated stages and bakes of 1 or 2 s | Stopped |
  |---|---|
  | One at a time, seed 4242; one host, then 25% | 4 of 20, two of them before the first host |
  | Eight at once, seed 911; 25% | 3 of 8 |

- Cause: Fitting judges the envelope on all hosts, and takes the widest that passes. A stage has it on some hosts. The five failures that were examined had means of 1.0 to 1.4 margins,
  and a stage of a rollout without an approval fails even on harm that would only need one. One host of `geo-index` at 1.13 scores 1.0 in `zone-loss-1`, where all six score under 0.3.
  The autoscaler follows the mean of all hosts. It adds hosts when all have the cost, and too few when only some do. With its minimum and maximum at the recorded size, all hosts are worse than one:

  | Margins; seed 4242 | All hosts | One host | All hosts, fixed size | One host, fixed size |
  |---|---|---|---|---|
  | `geo-index` at 1.13, `zone-loss-1` | 0.26 | 1.23 | 5.05 | 1.25 |
  | `media-index` at 1.2, `surge-fleet` | 0.38 | 1.07 | 2.74 | 0.47 |
  | `metrics-queue` at 1.2, `zone-loss-2` | 0.38 | 1.10 | 4.21 | 1.10 |

  So the harm is real in the model, and passing such a stage would weaken the gate. It depends on the host too: single hosts of `metrics-queue` score from 0.04 to 1.10.
- Fix: C below. The gate narrows the envelope when a stage fails; journal/fitting.md has the design and the results.
- Tests: test/gate/narrowing_test.go.

## Attempts

Each was measured in one process, with a version of every service of three `busy` fleets of 400 hosts, 30 services and 120 calls, under all 50 scenarios.
A version stalls if a mix without an approval fails with the first host, or the first quarter, half or three quarters of the hosts by name. Live stages choose other hosts.
The cost is that of all 30 fits in core-seconds, from one run on a loaded machine. Seed 4242 and a part of 7001 shaped the attempts; 7002 did not.

| Stalls; approvals; cost | Seed 4242 | Seed 7001 | Seed 7002 |
|---|---|---|---|
| The product | 3; 7; 197 | 4; 5; 295 | 1; 3; 180 |
| A: also fit with the change in one zone, for each of three zones, in all deployed scenarios | 1; 8; 394 | Not run | 0; 3; 265 |
| B: the same in only the scenarios of one zone loss or one surge, with a limit of 0.7 margins | 0; 9; 280 | 1; 5; 339 | 1; 3; 183 |
| C: narrow `cpu_cost` by a step whenever a stage fails, and rehearse that stage again | 0; 7; 197 + 5 | 0; 5; 295 + 16 | 0; 3; 180 + 2 |

- A and B probe only autoscaled services. A change of one zone is an ordinary change, so they need no derived snapshot. But a zone is not a stage: after A, one host of `geo-index` still scored 1.003.
  B missed a `rack-loss`, and harm to another service. Both add three rounds to each such version, and narrow some that no stage fails: A took `pricing-cache` from 1.2 to 1.01, which needs an approval.
- Headroom on all hosts cannot work. In eight of the nine failing pairs of a version and a scenario, all hosts score 0.26 to 0.49, and the other has 0.86. Six of the eight stalled versions had the policy's envelope.
- A fit at a fixed size was not tried. The first table suggests that it would narrow far more than a stage needs.
- C was only emulated, with stated envelopes. It ends without a stall by construction; the finding is that each of the eight needed one or two steps, and kept at least 1.07. No `calm` or larger fleet was measured.

Commit 72e4c633 has prototype B, without its wiring in the server.
