# moved-traffic-dilutes-call-share

- Found by: an independent tester (a model).
- Got: A caller that had taken over all requests of a callee 30 minutes earlier had a share of 0.08, so a `call_factor` that overloads the callee passed.
- Cause: A preset's calls were means over six hours.
- Fix: The rate that some callers have clearly lost in the last 15 minutes, up to 95% of their means, goes to the services that have clearly gained ([first version](batch-job-dilutes-call-share.md)). Always using recent rates was rejected: it drops periodic callers. Cost: one more query. A call has one share, so a move over four hours old still counts only in proportion to its age.
- Test: `TestKubernetesPresetDescribesThePresentCluster`.
