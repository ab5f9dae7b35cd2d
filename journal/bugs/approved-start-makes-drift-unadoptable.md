# approved-start-makes-drift-unadoptable

- Found by: a tester of the push core's fixes (a model). A regression of [rule 2](../chosen-values.md).
- Symptom: A bad value was corrected by hand on every host. After an approved push over that drift and its revert, `twin config adopt` found nothing, and new hosts got the bad value.
- Cause: The start saves drift as overrides, and an adoption looked only at drift.
- Fix: An adoption also holds its vote on saved edits, if that changes the default or a zone's value.
  Letting the start set the default would let a proposer commit a hand-applied value without a stage.
- Test: the case of this name in `TestRulesOfVotes` of `test/pushsim`. Search B now requires the adoption of a majority's edit.
- Cost: Until that adoption, `twin config show` lists the edits as overrides, and no drift shows.
