# reverts-quote-own-plain-value

- Found by: a tester of config files (a model).
- Symptom: Files have `cache: off`. After pushes of `"on"` and `"off"` and both reverts, they have the string `"off"`.
- Cause: The agent saved one spelling for each JSON text, so the pushed one replaced its own.
- Fix: It saves both if their types differ. A revert restores the later one, and drops that when it replaces it. The permit's style cannot decide this, because it is that of most hosts.
- Test: `TestEachRevertRestoresTheQuotesThatItsRolloutHasReplaced` of `test/pushsim`.
- Cost: None.
