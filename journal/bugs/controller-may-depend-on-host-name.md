# controller-may-depend-on-host-name

- Found by the developers (models), who had documented it as a limit.
- Trigger: A controller reads the host name or the local time zone.
- Got: It passes its check, and its verdicts depend on the worker.
- Cause: Both processes of a repeated decision run on one machine.
- Fix: Every controller reads the host name `localhost` and the time zone UTC. `twin controller check` repeats decisions with another name and another local date.
  seccomp forwards `uname` to twin, which writes the result. That needs no privilege. If the system denies it, the controller reads the real name, as before.
- Rejected: A UTS namespace needs user namespaces. Failing `uname` would break runtimes and libraries that read the kernel's version.
- Test: TestControllerReadsTheSameHostNameAndTimeZoneOnEveryMachine, TestCheckFindsADependencyOnTheHostNameOrTheLocalDate. They also pass as the user `nobody`.
