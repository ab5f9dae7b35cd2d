# suggestion-drops-public-values

- Found by: a tester (a model), as a lead.
- Symptom: If one service's value of a key had a password, a suggestion lacked that key for every service.
- Cause: A value can be secret by its form, but suggestions removed secrets by key.
- Fix: They remove a key only where it has a secret value.
- Test: `TestASuggestionKeepsThePublicValueOfAKeyThatIsSecretElsewhere`.
- Cost: None.
