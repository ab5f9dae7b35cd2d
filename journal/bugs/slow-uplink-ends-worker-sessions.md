# slow-uplink-ends-worker-sessions

- Found by: a tester of execution (a model).
- Symptom: At 10 Mbit/s, a worker ended 82 sessions in 130 s, sent 130 MiB, and gave no verdict.
- Cause: The leader wrote only in answer to heartbeats, which waited behind 2 MiB of run requests. The worker sent all of those again with each change of the list, and every 3 s.
- Fix: The leader writes at least every 0.45 s. A list omits the runs that the session has sent, and the interval of its full repetitions doubles, up to 48 s.
- Tests: `TestLeaderWritesToAWorkerWhoseHeartbeatsAreDelayed`, `TestRunIsSentOnceUntilItsRequestIsOverdue`. The case has its verdict after 42 s and 26 MiB, in one session.
- Cost: none. A worker whose data delays its heartbeats still counts as silent meanwhile, so others repeat its tasks.
