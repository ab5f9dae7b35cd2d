# restored-callee-cpu-holds-outage-fix

- Found by: a developer (a model), in `test/stagesim`. It was not tried on a real cluster.
- Symptom: One change repairs a service whose hosts are all down, and updates the only host of its callee. The restored calls double that host's CPU, and the rollout waits for `cpu_cost` with 3 of 12 hosts repaired.
- Cause: Hosts that were down have no CPU to compare with, so the callee's host is the only reading of the check of all changed services.
- Fix: Against the old value, the CPU of a service without a comparison group does not count while another is repaired.
- Test: `TestFixOfDownHostsIsNotHeldByTheRestoredCPUOfTheirCallee` of `test/stagesim`.
- Cost: A real cost of that host passes too.
