# upgraded-reverts-quote-own-plain-value

- Found by: a tester of config files (a model).
- Symptom: Files have `ssl: no`, and 0.5.0 pushes `"yes"` and `"no"`. After the upgrade, both reverts left the string `"no"` on every host. It was a regression of [the sources of spellings](../value-sources.md).
- Cause: 0.5.0 has stored no sources, so the agent took the pushed `"no"` and the own `no` for one spelling, and saved the first over the second.
- Fix: The permit's `replaced_sources` names the committed source of each leaf within its keys whose source the agent does not know.
- Test: `TestRevertsAfterAnUpgradeRestoreTheOwnPlainValue` of `test/pushsim`.
- Cost: One entry for each such leaf, in the first permit of a key after the upgrade.
