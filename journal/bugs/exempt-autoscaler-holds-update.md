# exempt-autoscaler-holds-update

- Found by: a tester of the Kubernetes fixes (a model). A regression of an earlier fix in this release.
- Got: An exempt caller applied a review's autoscaler. The first stage of its Deployment waited for that object's admission for good.
- Cause: The edit without the pending objects was rehearsed only on the recording of the start.
- Fix: It is rehearsed on the newest recording, which has the autoscaler, and lacks the template until the first stage.
- Test: `TestFirstStageStartsOnceARecordingHasItsAutoscaler`.
- Cost: Such an update waits for the next recording, as the manual says of exempt callers' edits.
