# worker-exits-without-output

- Found by: a tester of execution (a model), once, under overload. That exit left no evidence, and did not recur. The kernel's out-of-memory killer would look the same.
- Two causes of such an exit were in the code:
  - Go ends a process with SIGPIPE when it writes to a standard error whose reader has exited. That was reproduced, and concerned servers, relays and agents too. They now continue without their log.
  - A worker signaled its controller's process group by ID until it had read the controller's last output. By then the ID could belong to another group, such as that of another worker on the machine.
    It now uses the reference to the group that it already had. This was not reproduced.
- Test: `TestWorkerOutlivesTheReaderOfItsLog`, for the first.
- Cost: none.
