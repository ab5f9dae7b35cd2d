# new-host-gets-corrected-plain-value

- Found by: a tester of config files (a model), as a regression of [the styles](../value-styles.md).
- Symptom: After an operator corrects `country: NO` to `"NO"` in every file, a new host gets the plain `NO`.
- Cause: The style was stored only at a capture or a completion, and an agent reported an edit of quotes only with its next poll.
- Fix: The agent reports such an edit at once. A permit outside a running rollout has the style of the current reports, and each start stores the styles of its keys again.
- Tests: `TestNewHostGetsTheQuotesThatAnOperatorHasAdded` of `test/pushsim`, `TestEditOfOnlyQuotesMakesARequestDue` of `agent`.
- Cost: Such a permit reads up to 64 hosts. In a larger service with mixed spellings, that sample can miss a narrow majority.
