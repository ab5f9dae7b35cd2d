# found-value-is-shown-as-pushed

- Found by: a tester of rollouts (a model).
- Symptom: `twin config show` gave the origin `pushed` to a value that a start had only saved from the hosts.
- Cause: A mix holds every committed value as a push.
- Fix: Such a value has the origin `found`.
- Test: `TestFleetYAMLDecidesARevertedKeyOnceItIsReleased` of `test/gate`.
- Cost: The API has a further origin.
