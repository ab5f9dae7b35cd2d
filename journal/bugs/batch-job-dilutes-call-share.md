# batch-job-dilutes-call-share

- Found by: an independent tester (a model), as a regression.
- Got: A CronJob's calls in the last 15 minutes lowered the main caller's share from 0.95 to 0.06, and an overload passed.
- Cause: The first fix of [moved-traffic-dilutes-call-share](moved-traffic-dilutes-call-share.md) used a callee's recent rates as soon as one caller's had risen.
- Fix: That fix is undone, so every call has its mean rate.
- Test: `TestKubernetesPresetDescribesThePresentCluster`, `TestBurstOffThePeakTakesNoShareFromAnotherCaller`.
