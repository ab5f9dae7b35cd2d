# reverts-quote-own-plain-value

- Found by: a tester of config files (a model).
- Symptom: Files have `cache: off`. After pushes of `"on"` and `"off"` and both reverts, they have the string `"off"`.
- Cause: The agent saved one spelling for each JSON text, so the pushed one replaced its own.
- Fix: It saves both if their types differ. A revert restores the later one, and drops that when it replaces it. The permit's style cannot decide this, because it is that of most hosts.
- Test: `TestEachRevertRestoresTheQuotesThatItsRolloutHasReplaced` of `test/pushsim`.
- Cost: None.
- Open: a host that misses both reverts has a value of equal JSON text, and so gets no write. If it has missed a third one too, it restores the later spelling.
  The expected failure is `TestHostThatMissesSeveralRevertsGetsItsPlainValue`. A fix needs comparisons of values that read styles, which [the design](../value-styles.md) rejects.
