# exporter-update-refuses-complete-import (open)

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: Minutes after a rolling update of kube-state-metrics, a pod that ended between two scrapes makes a complete import exit with 3.
- Cause, from reading: The fix of short-shard-outage-disables-autoscaler takes any replaced instance for a lost one. That fix stays, because the earlier bug was a false pass.
- Fix: None has been tried. An overlap of instances must be told from a lost shard.
- Test: The case of this name in test/knownbugs, an expected failure.
