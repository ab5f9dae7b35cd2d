# The controller sandbox

## Problem

A pinned executable ran with the privileges of the worker, of the leader, or of a viewer who ran `twin explain`. A worker also wrote
its copy once, and one flipped bit in that copy changed 127 of 400 saved verdicts.

## Options

| Option | Result |
|---|---|
| WebAssembly | Rejected: 6 to 10 times the cost per decision, and existing executables would not run |
| User, mount and network namespaces | Rejected: several distributions and most containers deny them to unprivileged users |
| bubblewrap | Rejected: the same limit, and one more program to install on every client |
| Landlock for files, seccomp for sockets and file metadata, and `RLIMIT_DATA` | Chosen. It needs no privilege, and both have maintained Go libraries. |

Go cannot run code between fork and exec, and the Landlock library restricts all threads of a process. So twin executes itself as a
launcher, which restricts itself and then executes the controller. `RLIMIT_AS` is unsuitable, because the Go runtime reserves address space.

Without Landlock the launcher refuses to start, because a silent fallback would hide a missing sandbox. The number of processes is not limited:
`RLIMIT_NPROC` counts per user. They cannot leave the process group that twin kills.

## Damaged copies

Every start hashes the file. Any fault of a controller hashes it again, so that a file that was damaged under a running process does not
quarantine the intact executable. A damaged copy fails the attempt, and the next session installs a new one with an empty table.
