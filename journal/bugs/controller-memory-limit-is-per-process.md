# controller-memory-limit-is-per-process

- Found by the developers (models), who had documented it as a limit.
- Trigger: A controller forks.
- Got: Each process may take 1 GiB, and their number has no limit.
- Cause: `RLIMIT_DATA` applies to one process. `RLIMIT_NPROC` counts per user and exempts root, and a cgroup needs privileges.
- Fix: twin measures each controller's process group every 0.1 s, and kills it above 256 processes or 1 GiB of private memory. That is a crash of the controller.
  Pages that forks share count once. A group can exceed the limits between two measurements, and shared mappings are not counted.
- Test: TestMemoryLimitCoversAllProcessesOfAController, TestProcessCountOfAControllerIsLimited, TestMemoryThatForksShareCountsOnce.
  The first replaces an expected failure whose processes mapped memory without using any.
