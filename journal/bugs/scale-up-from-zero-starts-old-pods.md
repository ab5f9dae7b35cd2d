# scale-up-from-zero-starts-old-pods

- Found by: a tester of Kubernetes (a model).
- Got: An edit from 0 to 8 replicas with a new template started 7 pods of the old template, which may be the reason for the 0.
- Cause: Only the new count decided whether an update is staged, although the manual exempts a Deployment without pods.
- Fix: The old count does too.
- Test: `TestStagesUnderDisturbances/no-pods`.
- Cost: Those 8 pods start without stages, as they do if the template and the count are edited one after the other.
