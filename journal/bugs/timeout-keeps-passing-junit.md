# timeout-keeps-passing-junit

- Found by: an independent tester (a model).
- Trigger: the server stops after it accepted `twin rehearse --timeout 3s --junit report.xml`; the file is from an earlier run.
- Got: report.xml still has `failures="0" errors="0"`.
- Cause: submitRequest (internal/cli/rehearse.go) returns before printRehearsal, and nothing removes the old file.
- Fix: Earlier reports are removed when the command starts.
- Test: `TestRehearsalWithoutAResultRemovesThePreviousReport`.
