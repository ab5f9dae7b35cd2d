# side-effect-blocks-improvement

- Found by a developer, as the remainder of known bug 18. Open.
- Got: About 1% of common-sense changes fail, and more of the fleet-wide ones on very large fleets.
- Cause: They have a cost in the model that recurs in 32 replicates. Added hosts take the last spares, a restored timeout lets calls reach a slow callee, or the default stages restart a saturated service.
- Attempt: A stricter test removed the blocks by chance. Four screening pairs then found as many real side effects that one pair had missed. Only a further exemption would pass them, and it would pass real harm.
- Expected failure: TestOneMoreReplicaPasses.
