# one-edit-replaces-completed-value

- Found by: a reviewer of the push core (a model).
- Symptom: Five hosts that were away at a completion got the sixth host's edit.
- Cause: Hosts that are behind left the total, so one vote was a strict majority.
- Fix: A start never changes a managed default. In an adoption all hosts count, and a delivered value gets no vote. See [rule 2](../chosen-values.md).
- Test: the case of this name in `TestRulesOfVotes` of `test/pushsim`.
- Cost: After an approved start, new hosts get the committed value even if most hosts were edited. An adoption changes that.
