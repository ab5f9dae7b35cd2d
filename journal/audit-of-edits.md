# The failures of the audit of recorded histories

A checker outside this repository records a loaded cluster under faults, with hand edits, and compares the record with the promises.
It failed 3 of 9 runs at 47b591d7, and 1 of 9 at cd483d80. A developer (a model) traced each failure.

| Report | Cause | Verdict |
|---|---|---|
| A reverse write of no rollout | The edit of a rolled-back host was undone. It is not from the fix of K47: agents log every value without a rollout as `reverse`. | [A fault of the product](bugs/edit-to-withdrawn-value-is-overwritten.md) |
| A rollback restores an earlier edit | An approved start of the key had saved the edit as the host's override. The killed host had not reported the write over it. | The value was the documented one, but [the history lacked its commit](bugs/start-hides-drift-of-other-zone.md). |
| An edit ends without drift | No record was kept. The same override gives this report if its rollout never writes the host, and [an earlier run](promise-check.md) had it from a start in another zone. | Not reproduced. Both known ways now leave drift or an event. |
| A reverse stage exceeds `max_active_hosts` | The policy fell to 3 while 7 hosts were active. The rollback took over the two hosts of its own forward stage, and 6 were then active. | The checker is wrong: the stage made no host active. Refusing it would hold a harmful value for other rollouts' bakes. |
| A stage follows 0.15 s after another's last apply | No record was kept. The checker takes a rollout's next stage for the end of the previous one's bake, also for two catch-ups. Those run side by side if their sets of rollouts differ (`TestCatchUpsWithDifferentEndedRolloutsRunSideBySide`). | Not reproduced. `TestEveryCompletedValueHasBaked` and the random histories check bakes. |

The checker accepts a host's edit only after an `adopted` event of its key. It is unchanged, and reads the event of a start like that of an adoption.
That rule accepts any edit of the service, so `TestHistoryHasTheEditsThatAStartSaves` checks the exact files.

Six runs with these fixes, and with about six times as many edits, had no violation. A seventh, at 1bb349b3, ended while a rehearsal on the conservative engine still ran (K100).

## The fault runs

`scripts/check-faults` was stopped after five of its 14 runs, because the machine had a load of over 200 on 24 cores. Two runs were clean, and two missed a deadline for progress.
Seed 3 had 1,106 faults and missed the halt's bound, but named every host that was behind. A run of seed 3 with only agents' faults and the narrower checker was clean at a lower load.
