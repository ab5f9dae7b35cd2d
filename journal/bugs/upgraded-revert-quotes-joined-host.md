# upgraded-revert-quotes-joined-host

- Found by: a tester of config files (a model).
- Symptom: 0.5.0 pushes a mapping, which leaves its plain `ssl: no`, and removes it. After the upgrade, the revert gave a host that had joined since `"no"`. It was a regression of [the sources of spellings](../value-sources.md).
- Cause: 0.5.0 has committed no styles, which reads like a quoted value, and no file had the value at the time of the permit.
- Fix: When a revert ends, a host that has joined since the rollout gets a catch-up if most hosts have the restored pushed value in other styles.
  Rejected: keeping the image's style, as before. In plain use, that leaves an image's `off` in place of a pushed `"off"` (`TestRevertOfARemovalQuotesAPushedValueThatAnImageHasPlain`).
- Test: `TestRevertAfterAnUpgradeGivesAJoinedHostThePlainValueOfTheOthers` of `test/pushsim`.
- Cost: Such a host has the quoted value between its rollback and the catch-up. The end of a revert visits each host of the service once more; that is not measured.
