# interpreter-exposes-sibling-directories

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `#!/usr/bin/env python3`, and `PATH` has `X/tools`, where `python3` is a link to the system's interpreter.
- Got: The controller reads `X/credentials/marker`.
- Cause: The sandbox granted the whole grandparent directory of the interpreter's path. The same held for `~/.local` and for a virtual environment in a project's root.
- Fix: Only the program and library directories of an installation are readable, and a link counts only in a virtual environment or a `shims` directory. The filter also denies `prlimit64` and `setpriority` on other processes.
- Test: TestOnlyTheInstallationOfAnInterpreterIsReadable, TestSandboxDeniesChangesToOtherProcesses.
