# lost-revert-cannot-be-repeated

- Found by: a tester of the push's fixes (a model), at 0aa80a83.
- Symptom: After a restore, the repetition of a lost revert was refused, because a joined host had its own value again.
- Cause: `checkLostValues` compared a lost value only with the captured ones.
- Fix: It also accepts the host's own value.
- Test: `TestLostRevertCanBeRepeatedWithTheOwnValueOfAJoinedHost`
- Cost: None.
