# reverts-quote-own-plain-value

- Found by: a tester of config files (a model).
- Symptom: Files have `cache: off`. After pushes of `"on"` and `"off"` and both reverts, they have the string `"off"`.
- Cause: The agent saved one spelling for each JSON text, so the pushed one replaced its own.
- Fix: It saves both if their types differ. A revert restores the later one, and drops that when it replaces it. The permit's style cannot decide this, because it is that of most hosts.
- Test: `TestEachRevertRestoresTheQuotesThatItsRolloutHasReplaced` of `test/pushsim`.
- Cost: None.
- Remainder: a host that missed both reverts had a value of equal JSON text, and so got no write.
- Fix: [a spelling belongs to a source](../value-sources.md), which replaces the first fix. The revert marks that host's leaf, and it gets a catch-up.
- Open: the ledger knows only the styles of most hosts, so it marks no host that alone had the plain value. Expected failure: `TestHostThatMissesSeveralRevertsGetsAPlainValueThatOnlyItHad`.
- Test: `TestHostThatMissesSeveralRevertsGetsItsPlainValue`.
