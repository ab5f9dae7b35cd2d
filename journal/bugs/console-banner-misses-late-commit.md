# console-banner-misses-late-commit

- Found by: an independent tester (a model).
- Symptom: The banner reported no majority after the halt had committed.
- Cause: It kept the last error of its requests.
- Fix: It polls the halt, reports the commit, and ends once the halt is resumed.
- Test: `TestBannerReportsAHaltThatCommitsLate` and `TestBannerOfALateHaltEndsWithItsResume` (browser).
