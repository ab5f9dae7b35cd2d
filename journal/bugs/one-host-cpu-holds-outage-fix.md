# one-host-cpu-holds-outage-fix

- Found by: a developer (a model), in `test/stagesim`. No release had it.
- Symptom: A change ended the outage of a service, and also updated the only host of its callee. The restored calls raised that host's CPU by a factor of 1.8, and the stage paused while half of the callers still failed.
- Cause: [An attempt](stage-misses-harm-to-one-of-many-services.md) took a lasting CPU excess of a service's only host for the value's cost. Without a comparison group, restored demand looks the same.
- Fix: That rule is removed.
- Rejected: skipping it during an outage. twin sees no outage of latency or of a service outside the change, and none of requests without signals. It would have reversed such a fix after 30 minutes.
- Test: `TestFixOfAnOutageIsNotHeldByTheRestoredCPUOfAServiceOfOneHost`.
- Cost: The doubled CPU of such a host passes again beside other services, as in 0.5.0.
