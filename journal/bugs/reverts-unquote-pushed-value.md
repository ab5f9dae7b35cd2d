# reverts-unquote-pushed-value

- Found by: a tester of config files (a model), as a regression of reverts-quote-own-plain-value.md.
- Symptom: Files have `cache: off`. After pushes of `"on"`, `"off"`, `"on"` and `"off"` and the reverts of the last two, they have the plain `off`.
- Cause: Both pushes of `"off"` share one saved spelling, which the first revert dropped although the second needed it.
- Fix: A saved spelling names the earliest rollout that has replaced it, and stays until that is reverted. A count of uses would be wrong after a retried write.
- Test: `TestEachRevertRestoresTheQuotesThatItsRolloutHasReplaced` of `test/pushsim`.
- Later: [sources](../value-sources.md) have replaced this fix and its field `replaced_by`, which no release had.
