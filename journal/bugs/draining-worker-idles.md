# draining-worker-idles

- Found by: a tester of execution (a model), as a lead.
- Symptom: After SIGTERM, a cluster's only worker idled for its `--drain-timeout` with 183 waiting verdicts, and then lost them.
- Cause: A verdict's further pairs are tasks of their own, and a draining worker got no task.
- Fix: Its idle cores get the pairs of its own verdicts, once no other worker has taken them for the time of a control. It logs what it abandons at its exit.
- Test: `TestDrainingWorkerExecutesThePairsOfItsVerdicts`.
- Cost: such a pair computes its control itself. A worker of a divided fleet still depends on its group.
