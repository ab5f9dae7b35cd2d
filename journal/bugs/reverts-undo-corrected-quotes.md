# reverts-undo-corrected-quotes

- Found by: a tester of config files (a model), as a regression of reverts-quote-own-plain-value.md.
- Symptom: After a reverted push, an operator corrects `NO` to `"NO"`. Pushes of `"SE"` and `"NO"` and both reverts leave the plain `NO`.
- Cause, fix and cost: those of [reverts-unquote-pushed-value](reverts-unquote-pushed-value.md).
- Test: `TestRevertsKeepTheQuotesThatAnOperatorHasAdded` of `test/pushsim`.
