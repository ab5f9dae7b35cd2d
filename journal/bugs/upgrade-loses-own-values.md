# upgrade-loses-own-values

- Found by: a developer (a model), with 1,500 stopped random histories of 0.4.0 (K6), and a tester (a model) for the last row (K114).
- Four of 1,499 histories still differed from the independent model. None does now.

| Symptom | Cause | Fix |
|---|---|---|
| A host whose agent's data was erased, and whose drift was corrected just before the upgrade, lost its own values (seed 878). | Without a disk ID, any unknown value meant a reimage. | A file with the corrected drift is the same file. |
| A host that was reimaged just before the upgrade got the default instead of its image's value (seed 1594). | A reimage ends a host's overrides, but in 0.4.0 it did not. | Without a disk ID, the values that the previous file had before the first write stay the host's own. |
| A revert gave a host its image's values instead of an aborted rollout's (seed 517), and one was refused (seed 1109). | An aborted revert had ended a rollout after later ones, so the conversion took it out first. | An aborted rollout is converted after all that started later. |
| A new host whose image had a reverted value lost its drift, and a revert left it the pushed value of its image. | The conversion took `ImageValue.IsPushed` values for the host's own. | Such a host abstains, and keeps its drift. |

- Tests: Those four histories are in `test/pushsim/testdata`. `TestPushedValueOfAnImageIsNoOwnValue` of `internal/push/migration`.
- Cost: None was measured. Ledgers that 0.5.0 has converted keep the last two faults.
