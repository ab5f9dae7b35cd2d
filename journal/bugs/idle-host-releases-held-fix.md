# idle-host-releases-held-fix

- Found by: a tester (a model) of the stage checks.
- Symptom: A fix failed 90% of the requests of one host in four, so its completion waited. It completed once that host had no requests for 15 s.
- Cause: The mean increase covered only the hosts with a current rate.
- Fix: The monitor remembers the hosts of an excess, and waits while one of them is connected and has no rate.
- Test: `TestErrorsOfARepairedHostHoldTheFixWhileItIsIdle`.
- Cost: Such a host holds the fix until it serves again or leaves. The hosts are kept in memory, so a new leader or a further stage forgets one that is idle then.
