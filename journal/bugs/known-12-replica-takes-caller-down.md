# known-12-replica-takes-caller-down

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: One more replica of db, whose one-host caller reloads by restart.
- Got: All 50 pass as `modelled`. The caller is down for 3.2 minutes without any fault.
- Cause: The exemption for callers' reloads covers a complete outage of up to ten minutes: internal/rehearsal/verdict/enlarged.go:46.
- Fix: Excused restarts that fail as many requests as an outage of a minute need an approval.
- Test: TestAnExcusedOutageOfACallerNeedsAnApproval.
