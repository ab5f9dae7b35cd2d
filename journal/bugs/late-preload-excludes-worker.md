# late-preload-excludes-worker

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: The preload of a superseded snapshot ends after that of the latest one, and evicts it.
- Got: A rehearsal stays queued beside an idle worker.
- Cause: The heartbeat named the preload that had ended last, so the leader took the worker to be loading forever.
- Fix: The heartbeat names only the latest preload. A superseded one is canceled unless a task waits for the same load, which also ends the known stall of a worker that finishes loading a superseded snapshot.
- Test: TestPreloadsThatEndOutOfOrderReportTheLatest, TestSupersededPreloadIsCanceledAndNeverReported, TestLoadThatATaskAwaitsOutlivesASupersededPreload.
