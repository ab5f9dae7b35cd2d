# Reference configs

## Problem

Steps that each stay within a margin can undo an earlier fix. The baseline does not stop them, because it is the config from before the fix.
The previous rule kept each numeric key's extremes, and up to 16 earlier configs for keys that had changed together. That took a trial for each of them, and several
special cases for values that had been traded against another key. With only the baseline, five tests of such series failed.

## Decision

A change is also tested against one whole config: the service's after its latest fix. A config that really ran cannot be a mix of traded values, so those cases go away.
`FixFinder.findLatestFix` undoes a service's rollouts until it reaches one whose verdicts list the service in `fixed_services`. The five tests pass, and on a cluster steps
of 2% stop at a `cpu_cost` of 0.78, exactly where one change does. Without the reference they reach the baseline of 1.

| Question | Choice | Rejected |
|---|---|---|
| Who knows that a rollout was a fix? | Its saved verdicts, which are never deleted | A field of the rollout needs a ledger version. Rehearsing earlier configs to find the best is the old design. |
| What is an improvement? | Over a margin in every pair, or an interval below −1, for the service or a direct callee | The mean alone: by chance it would move the reference to a worse config. The interval alone: two screening pairs of −2 and −10 do not give one below −1. |
| Cost | No fix | Each cut of the size would be the reference of the next. |
| Rollouts of earlier releases | Each counts, so the config at the upgrade is the reference | Counting none would let steps undo every fix from before the upgrade. Now they can gain one more margin. |
| An adoption | No fix | Nobody rehearsed it. |
| An outgrown baseline | It needs an approval only if the latest fix is outgrown too | Otherwise raising a memory limit would make every later step need one. |

The search reads one record and the verdicts of each modelled rollout since the fix. A server keeps each service's last result, so only its first search is long. That was not timed on a large ledger.

## Limits

- A real fix of one check absorbs what earlier steps have cost the others, which is at most one margin.
- An improvement that no rehearsed scenario shows is no fix. My first version of `TestCutsAddUpFromTheHighestPushedValue` rehearsed a raise of `autoscaler.max_hosts` only in
  `surge-fleet`, where it changes nothing, and the cuts went on to the baseline. `changed-surge` shows it.

## Replaced tests

The series of `push/mix` now save the verdict of one scenario with each step; their steps and expectations are unchanged. The three tests of `outdatedbaseline_test.go` accept
an approval that names the baseline where they expected a failure. `TestARecordingOfAPushedSizeDoesNotMoveTheBaselineAtOnce` keeps its cut, which now fails by itself,
and expects the note `earlier_steps` of a smaller step.
