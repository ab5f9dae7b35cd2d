# reimage-of-both-groups-reverses-rollout

- Found by an independent tester (a model), in the unreleased fix of [hosts-lost-one-stage-later-pass](hosts-lost-one-stage-later-pass.md).
- Symptom: 5 of 8 updated hosts and 9 of 12 others were reimaged during one bake. The harmless rollout reversed.
- Cause: A reimage shows only on a host that had the value, so the comparison group seemed to have lost none.
- Fix: Reimaged hosts of earlier stages do not count if over 5% of the comparison group vanished and returned in the same stage.
- Test: TestReimagingOfBothGroupsReversesNothing.
