# adoption-makes-aborted-value-default

- Found by: a reviewer of the push core (a model).
- Symptom: The adoption of one host's edit made an aborted value the default.
- Cause: Hosts without drift voted for the value that a rollout had delivered.
- Fix: A start never changes a managed default. In an adoption all hosts count, and a delivered value gets no vote. See [rule 2](../chosen-values.md).
- Test: the case of this name in `TestRulesOfVotes` of `test/pushsim`.
- Cost: None.
