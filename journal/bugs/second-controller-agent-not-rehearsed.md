# second-controller-agent-not-rehearsed

- Found by: a tester of rollouts (a model).
- Symptom: A change completed although it fails with a value of the service's second controller agent.
- Cause: A mix reads the first controller agent by name.
- Fix: A step has a live and a committed mix for each agent with other modelled values in a service that can affect it.
  Refusing the start closed only this case: agents can also differ after the start, or in another service. Further live mixes alone let the first stage pass.
- Test: the case of this name in `TestRulesOfUnrehearsedValues` of `test/pushsim`.
- Cost: Two more rehearsals for each step while agents differ. Combinations across agents of different services are not all rehearsed.
