# starting-pod-counts-as-unhealthy

Found by an independent tester (a model). `twin rollout show` and the console listed a starting pod as unhealthy, and gave no cause while a full quota blocked a stage.

- Cause: a presence had one flag for starting and failing. After 90 s of a start, the agent also stored the host as unhealthy.
- Fix: a presence has `starting` and `start_error`, which become the problems `starting` and `start_blocked`. No decision reads them.
- Test: `TestStages/quota`
