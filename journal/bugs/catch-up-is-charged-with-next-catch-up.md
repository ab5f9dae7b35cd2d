# catch-up-is-charged-with-next-catch-up

- Found by: an independent tester (a model). A regression.
- Symptom: the catch-up of an inert change waited forever for "recovery" from the rehearsed CPU increase of the next catch-up.
- Cause: a host gets the next rollout's values during the first one's bake, which had only its own limits.
- Fix: a catch-up stage links its rollout with those that have an open one in the same service (`Rollout.OverlappingRollouts`, version 3). Each one's limits include the rehearsed effects of the others.
- Rejected: making the host wait for the first bake. A failed or halted catch-up would then keep a later fix from it.
- Cost: the wider limits last until the catch-up ends.
- Test: `TestOverlappingCatchUpsMeasureEachOther`.
