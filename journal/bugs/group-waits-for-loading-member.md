# group-waits-for-loading-member

- Found by: a tester of execution (a model), as a lead from the code (K108).
- Symptom: A divided fleet's runs continued while a worker was down, and stopped once it had restarted, until it had loaded the snapshot.
- Cause: The leader named every connected worker as a peer.
- Fix: It omits up to four that still load the task's recording, if a whole group remains. With fewer workers the run needs the loading one's memory, and waits.
- Test: `TestGroupDoesNotWaitForAMemberThatStillLoads`.
- Cost: the replacement's own group waits for that worker, as after a failure.
