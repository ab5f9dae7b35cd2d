# aborted-rollout-is-invisible-to-admission

- Found by: a tester of the Kubernetes fixes (a model).
- Got: A CPU cut that was refused beside a rollout was admitted after its abort, although all hosts kept the tripled calls.
- Cause: The committed mix lacks the values of single hosts, and only forward rollouts were added.
- Fix: An admission must also pass with the modelled values of single hosts in related services, and with the changes of reversing rollouts.
- Test: `TestAdmissionIsAlsoRehearsedWithTheValuesThatHostsKeep`.
- Cost: One more rehearsal of a modelled admission while hosts have such values. A reversing rollout counts for all its hosts until it ends.
