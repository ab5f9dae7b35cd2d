# scale-down-by-one-reverses-update

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A scale-down from 8 to 7 in the last bake reversed a harmless update.
- Cause: It removed the replica of the current stage, and the judge took that for a lost host.
- Fix: A scale-down takes the earliest stages first, and failed replicas last. While any replica is connected, the judge takes an absent one for scaled down. A removed replica keeps its value and its index is not reused; either would look like drift.
- Test: `TestStagesUnderDisturbances/scaling`, `TestScaleDownKeepsTheReplicasOfTheStageAndFailedOnes`.
- Cost: With more than 100 replicas, one broken connection of several also counts as a scale-down.
