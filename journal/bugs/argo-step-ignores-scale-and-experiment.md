# argo-step-ignores-scale-and-experiment

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: `setCanaryScale` and experiments gave the new version all pods or half of the traffic under a budget of one pod. `maxTrafficWeight` was ignored (K116).
- Cause: Only the next `setWeight` was read.
- Fix: A step is the most traffic and pods until the gate's next analysis, and an unknown step is refused. Flagger's blue/green, A/B and mirroring count too.
- Test: `TestNextStepFollowsTheController`.
- Cost: Rollouts with header routes or plugins, and blue/green Canaries without a budget of 100%, are refused.
