# released-built-in-key-hides-value

- Found by: a tester of rollouts (a model).
- Symptom: After the release of `repair.startup_grace: 10s`, rehearsals used the 2m of `fleet.yaml`, and no drift showed.
- Cause: Built-in keys are not compared with the files.
- Fix: The release of a built-in key is refused while rehearsals would assume another value than the hosts have, whether that is stated, imported or a default.
- Test: the case of this name in `TestRulesOfUnrehearsedValues` of `test/pushsim`.
- Cost: The operator first states the value in `fleet.yaml`, and stores a snapshot.
