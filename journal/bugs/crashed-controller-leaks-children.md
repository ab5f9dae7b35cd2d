# crashed-controller-leaks-children

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: A controller starts a child process and then crashes.
- Got: Each attempt leaves one process, which outlives the worker.
- Cause: The process group was killed only while its leader ran. A killed worker left the children too, because the parent-death signal reaches only the leader.
- Fix: twin holds a pipe whose owner is the group and whose signal is SIGKILL. It closes the pipe when the leader exits, and the kernel closes it when twin dies.
- Test: TestDescendantsEndWithAnExitedController, TestDescendantsEndWithAKilledParent.
