# dead-hosts-hold-fix

- Found by: a tester (a model) of the stage checks.
- Symptom: With two of seven hosts dead for a long time, the fix of the other five never completes. It did at 47b591d7.
- Cause: The completion waits while over a quarter of the updated hosts still fail, and cannot tell a dead host from one that the value fails to start.
- Fix: None yet. Undoing that wait would let a fix complete that starts only two of six hosts, which is worse. Agents could report how long they have been down.
- Test: `TestFixCompletesBesideHostsThatWereDeadBeforeTheOutage`, an expected failure. Its reports do not say when each host failed.
