# unmeasured-opaque-steps-add-up (partly fixed)

- Found by: a reviewer (a model), as the remainder of [opaque-steps-add-up](opaque-steps-add-up.md).
- Symptom: two opaque pushes without a measured CPU cost still give a third one a plain pass. For startup times, see [opaque-startup-times-add-up](opaque-startup-times-add-up.md).
- Trigger: agents without `--cgroup`, and a policy whose `min_bake` allows stages of under a minute. The default is two.
- Cause: such stages have no CPU readings. They cannot enforce even one envelope, so twin has no bound on those pushes.
- Failed attempt: I charged the whole envelope of each push without a reading. With real agents and a service at 40% CPU, the fifth of seven versions without any cost
  and all later ones needed an approval, under `steady-state` alone. The ledger has the same records for those as for costly ones, so no rule can pass only the harmless series.
- Rejected: holding each stage until it has a reading. That is what a `min_bake` of a minute does, so it would override the policy that an operator has lowered on purpose.
  It would also expose those fleets to sustained-machine-load-reverses-rollout. Inferring the cost from the next recording misses every step that precedes that recording.
- Failed attempt, offline: Without a comparison group, divide the service's CPU in the minute after the rollout by that in the minute before it, and call a ratio above 1.1 a cost.
  I applied that to every window of recorded telemetry, as it is and times 1.17:

  | Telemetry | Minutes between the readings | No cost, read as one | A cost of 17%, missed |
  |---|---|---|---|
  | The testbed's 73 real services | 2 | 3.9% | 14% |
  | 60 generated services, `busy` | 2; 10; 60 | 0; 1.9%; 27% | 0; 6%; 31% |

  Demand moves as much as an envelope within an hour, so a later recording cannot supply the reading. A reading at once would work on large services, but is a
  further minute of bake with the whole machine's CPU, which the rejected option above already is.
- Fix, for the pushes that a recording has: A rehearsal's faults fall on samples that are hours old, so six hours of versions were missing there. The mix now has the time of each unmeasured rollout,
  and the step of the recorded CPU across it counts as its cost: ten minutes on each side of a gap of ten, from a factor of 1.1 on, without what the request rate explains.
  On every window of 240 generated services, whose request metrics are too coarse to explain a step:

  | Profile | No cost, read as one | A cost of 17%, missed |
  |---|---|---|
  | `calm` | 0 | 0 |
  | `busy` | 11.5% | 19% |

  So such a cost can require an approval, but fails no stage or revert. A window with another push of the service counts for nothing.
- Tests: `TestUnmeasuredStepsAddUpOnceARecordingHasThem`, `TestAMixMarksTheUnmeasuredRolloutsThatItsRecordingHas`.
- Cost: For a service with such a step, the second test that measured costs have, and an approval if it lacks that headroom.
- Open: Pushes since the recording's last minutes. The expected failure is `TestUnmeasuredStepsOfAnOpaqueKeyAddUp`.
