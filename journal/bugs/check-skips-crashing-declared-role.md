# check-skips-crashing-declared-role

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: One executable is declared for two roles, and crashes in one.
- Got: `twin controller check` prints SKIP for that role and exits with 0.
- Cause: A crash in the first batch counted as an unimplemented role whenever another role worked.
- Fix: A role that `--role` names, or that `--config` declares for the command, is never skipped. A declared role is checked in its declared codec.
- Test: TestControllerCheckSkipsNoNamedOrDeclaredRole.
