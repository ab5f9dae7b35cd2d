# startup-probe-without-liveness

- Found by: an independent tester (a model), as leads.
- Got: A cut of a startup probe was only opaque if the container had no liveness probe, and `timeoutSeconds: 0` was refused.
- Cause: The translation ended without a liveness probe, and did not know that Kubernetes' `SetDefaults_Probe` takes 0 for omitted.
- Fix: A lone startup probe becomes repair with its schedule and a probe timeout of an hour, so overload restarts nothing. Zeros get the defaults. Cost: the model has no probe that ends at the first success, so it also restarts a host that is unhealthy later. With a start of 60 s, a cut from 300 s to 20 s fails 19 scenarios, to 290 s none, and to 200 s wrongly fails `changed-false-health`; [a later fix](lone-startup-probe-restarts-later.md) ends that.
- Test: `TestDiffTranslatesProbesAsTheKubeletRunsThem`.
