# cpu-limit-cut-fails-false-health (no bug)

- Reported by an independent tester (a model), as a lead: halving the CPU limit of pods at 15% fails `changed-false-health`.
- Trace: With Kubernetes' repair settings, failed probes restart all 12 pods, each with its own backoff. The few that run carry all the load, while they warm up.
  The control fails up to 8% of the requests in five minutes, and the candidate 31%, because those pods have half the capacity.
- It passes that scenario without repair, and with twin's default repair settings, which stop when most hosts are unhealthy. In each variant it fails `changed-load-ramp` too.
- So the verdict is right about the model, and an exemption would pass a real loss of headroom.
