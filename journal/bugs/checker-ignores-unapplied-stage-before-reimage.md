# checker-ignores-unapplied-stage-before-reimage

- Found by the fault check, with seed 1608. It is a bug of the checker.
- Symptom: A host missed its stage, was reimaged and caught up to the committed value. The checker reported that other rollouts' stages were rehearsed with the missed value.
- Cause: It reads only a stage's first snapshot, and excused a missed stage only if the file had not changed since. The history shows that each stage also passed on a second snapshot, with the host's own values.
- Fix: It also excuses a stage of an unfinished rollout that the host has never applied, if a reimage lies between that stage and the held value,
  and the change had passed on a snapshot with that value.
- Failed attempt: The first fix assumed that second pass. An independent reviewer (a model) showed that a gate without it would then pass, and wrote its check.
- Test: `TestOnlyAnUnappliedStageExplainsTheCommittedValueAfterAReimage`, with five histories that it must not excuse.
- A second reviewer (a model) found that a pass from before the stage's own rehearsal also counted. It no longer does (TestOnlyCurrentPassesCountForAStage). The checker still does not compare that snapshot's other hosts, or require that the pass ended before the stage.
