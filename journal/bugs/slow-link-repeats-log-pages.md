# slow-link-repeats-log-pages

- Found by: an independent tester (a model), as a lead.
- Symptom: Behind links of 250 kB/s, a server that had missed 3 MB of log was sent 22 MB in 86 s. At 80 kB/s it had not caught up after 100 s.
- Cause: A request had 2 s per MiB whatever its progress, so pages timed out and were sent again. The fetch of the recovery barrier did the same after 8 s.
- Fix: The receiver reports progress with status 102, and both timeouts count only time without progress. The two runs now take 14 s and 34 s, and send 3 MB each.
- Test: `TestSlowRequestWithProgressDoesNotTimeOut`.
