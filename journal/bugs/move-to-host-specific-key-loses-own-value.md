# move-to-host-specific-key-loses-own-value

- Found by: a tester of rollouts (a model).
- Symptom: After a move to a service in which the key has no default, one host lost its own address, and another kept a pushed one.
- Cause: `listImageValues` had a second parser of the saved originals, which discarded them at a move.
- Fix: It takes the result of `findReplacedValues`.
- Test: the case of this name in `TestRulesOfMoves` of `test/pushsim`.
- Cost: None.
