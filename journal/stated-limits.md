# Limits that narrow a promise

A model listed each limit in the documents of a6dcb8e that narrows one of the [five promises](../docs/reference/promises.md) or the purpose of twin, and each recorded bug without a case.
This page says how those ended that have no file of their own in [bugs](bugs). It rests on the documents and on those files; it has no new measurement.

## Reproducibility

| Limit | Outcome |
|---|---|
| `saved` and `stats` vary; traces are not stored; the digest covers the first pair | Breaks no promise. The two fields describe an execution, not its result. `twin replay` recomputes the trace, and the other pairs' scores are part of the verdict. |
| Another model version cannot replay a verdict; a replay needs the snapshot and memory | Breaks no promise. The version is part of the snapshot, so it is another input. The earlier release still replays it, and only an operator removes a snapshot. |
| Controllers must be pure | No test can prove that of a program. The host name and `--no-reuse` are fixed (controller-may-depend-on-host-name, no-reuse-reuses-controller-decisions). The date is partly checked (controller-may-depend-on-date). Libraries are not pinned: a change shows only in an audit or with `--no-reuse`. |
| A busy cluster runs no audits | Breaks no promise. Audits sample for a breach of determinism, which does not depend on them. `--no-reuse` runs one at any load. |
| A secret gives a change another digest than with `--local` | Cannot be fixed together with the promise that no digest depends on a secret (equal-secrets-confirm-guess). The submitted change, with its reference, always gets the same verdict. |

## The ledger

| Limit | Outcome |
|---|---|
| More than f damaged disks; a restore discards what followed its backup | No fix is possible (known-34-all-disks-rolled-back). Two corrupt disks of three may have held the only copies of a command, so the third cannot resume alone. |
| Disks must honor `fsync` | No fix is possible: a disk that does not is an old disk after every power loss. |

## Stages and halts

| Limit | Outcome |
|---|---|
| Reverse stages, mixes within a stage, new hosts, `controllers` in `fleet.yaml` | known-29, known-30 and known-31 |
| `--controller` agents and controller upgrades have no stage | Breaks no promise. A service has one controller, so there is no part of it to stage. Its values arrive after their verdicts. |
| A policy may require fewer scenarios; an approval admits an old recording; replay is unpaced | Breaks no promise. The default requires all 50, only an operator can relax that, and the history records it. Pacing changes no result. |
| `twin config adopt` needs no rehearsal | Breaks no promise: it writes to no host that has the value, and states what the fleet already runs. |
| A halt needs a path, a known token and CPU time; paused machines; the console's one server | known-32 and known-33 |
| A cut-off agent may start an apply for 3 s; an apply under way finishes | No fix is possible: an agent learns of a cut only by waiting. A write without its reload would leave a config that the next restart applies unobserved. |
| A revert overrides earlier halts; exit code 3 leaves the commit open | Breaks no promise. The revert is an operator's later order, and a new halt stops it. Without a majority nobody can confirm a commit. |

## Overload

| Limit | Outcome |
|---|---|
| `pass` covers only the requested scenarios | Breaks no promise. Each of those runs is complete, the answer has `partial` and `missing_required`, and the gate refuses it. |
| Higher priorities starve a rehearsal | Fixed (higher-priorities-starve-a-rehearsal) |
| A rehearsal ends after 12 failed or 50 lost attempts; `twin suggest` ends at its time limit | Breaks no promise: both end as `incomplete`, never as a pass. Attempts that were counted unfairly are fixed (two-failing-workers-use-up-attempts, memory-refusals-use-up-attempts). |
| A run is as slow as its busiest shard; a divided run is not preempted; common steps; one core beats eight machines; every worker holds the topology | They cost time or memory, and change no answer. No fix was attempted. The missed targets are in [performance](../docs/internals/performance.md). |
| A small worker may abort a large one's shard; controller processes are outside a worker's limit | The first costs an attempt. The second has its own limit (controller-memory-limit-is-per-process); the rest is worker-memory-limit-is-not-a-hard-bound. |

## Fidelity

| Limit | Outcome |
|---|---|
| The model lacks code, disks, locks and stored state, and resolves 10 s | The recording has no data on those, so no model of it can have them. Such keys are opaque, and the live stages check them. |
| Wrong verdicts against real servers, and against the oracle | Attempted and open: model-misses-collapse-by-burst, mild-harm-passes, rare-harm-passes, side-effect-blocks-improvement, chance-blocks-harmless-change |
| Margins widen in an outage; tiny steps, opaque keys and imports escape the baseline | Fixed: outage-widens-margin-of-modelled-change, small-steps-add-up, opaque-steps-add-up, import-moves-baseline. The README lists what remains. |
| A loop that the config already has blocks no change | Breaks no promise. A verdict is about the change, and `twin scan` reports such loops. |
| `platform.max_repairing: 0` and `autoscaler.period: 1h` pass all scenarios | Breaks no promise: a weakened protection is unverified, and needs an approval. `autoscaler.enabled: false` now fails (wide-loss-of-scaling-only-needs-approval). Four weakened protections of [the review](verdict-review.md) were never examined, and it does not name them. |
| Some fixes of a scan fail their rehearsal | Breaks no promise: `fix_status` says so. |
| Stock controllers are the default; the HPA adapter lacks `behavior`; periods under 10 s count as 10 s | Any controller can be replaced by the real one. The other two are missing features, which were not attempted. A manifest's edit of `behavior` needs an approval. Idle repair is fixed (idle-repair-misses-host-count). |
| No real Kubernetes, Thanos or Mimir was imported | Still true. The tests use a real Prometheus with generated series. |

## Security

A snapshot's executable runs on the machine of whoever replays it. That breaks no promise: only an operator can store one, and it runs in the same sandbox there.
