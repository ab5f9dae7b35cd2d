# moved-host-keeps-unreported-write

- Found by: a tester of rollouts, in the code (a model).
- Symptom: A host that moved to another service between a write and its report kept that value, without drift.
- Cause: `listLeftovers` read only the reported writes, and a leftover had to equal the last report.
- Fix: A permitted leaf counts too if the agent reports it as its own write.
- Test: the case of this name in `TestRulesOfMoves` of `test/pushsim`.
- Cost: None.
