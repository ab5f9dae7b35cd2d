# console-banner-misses-late-commit

- Found by: an independent tester (a model).
- Symptom: The banner reported no majority after the halt had committed.
- Cause: It kept the last error of its requests.
- Fix: It polls the halt, and reports the commit.
- Test: `TestBannerReportsAHaltThatCommitsLate` (browser).
