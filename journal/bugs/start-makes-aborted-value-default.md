# start-makes-aborted-value-default

- Found by: a reviewer of the push core (a model).
- Symptom: After an abort on 5 of 8 hosts and an edit of another, an approved start made the aborted value the default.
- Cause: One host's drift made `capturePaths` hold a vote, in which the abort's overrides counted.
- Fix: A start never changes a managed default. In an adoption all hosts count, and a delivered value gets no vote. See [rule 2](../chosen-values.md).
- Test: the case of this name in `TestRulesOfVotes` of `test/pushsim`.
- Cost: After an approved start, new hosts get the committed value even if most hosts were edited. An adoption changes that.
