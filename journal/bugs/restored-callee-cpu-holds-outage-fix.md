# restored-callee-cpu-holds-outage-fix (open)

- Found by: a developer (a model), in `test/stagesim`. It was not tried on a real cluster.
- Symptom: One change repairs a service whose hosts are all down, and updates the only host of its callee. The restored calls double that host's CPU, and the rollout waits for `cpu_cost` with 3 of 12 hosts repaired.
- Cause: Hosts that were down have no CPU to compare with, so the callee's host is the only reading of the check of all changed services.
- No fix was attempted. A change of only the failing service avoids it.
- Expected failure: `TestFixOfDownHostsIsNotHeldByTheRestoredCPUOfTheirCallee` of `test/stagesim`.
