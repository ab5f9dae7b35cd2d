# orphaned-reload-gets-second-timeout

- Found by a tester (a model), as a lead.
- Symptom: A hung reload command of a killed agent delayed a revert's write by 58 s.
- Cause: The next agent counted the command timeout from its own wait, so each restart extended the delay.
- Fix: The timeout counts from the command's start, which is the lock file's modification time. A hung reload still delays the next write until that timeout, as it does without a restart.
- Test: `TestTimeoutOfAnOrphanedReloadCountsFromItsStart` in `internal/push/agent`.
- Cost: A forward jump of the wall clock ends such a command early.
