# faster-startup-reverses-rollout

- Found by: an independent tester (a model).
- Trigger: A change lowers startup_time to under a fifth (60s to 9s), and the hosts start at once.
- Got: It reverses: "startup_time ... rose by a factor of 0.25; the limit is 0.1875".
- Cause: internal/push/health/evidence.go:141 clamps a measured factor to at least 1/4, and scaleFactor in internal/push/supervisor/limits.go gives a lower limit.
- Fix: No limit demands a decrease that the clamp or a noise floor hides.
- Test: `TestReadingBelowTheNoiseFloorIsNoExcessOverAnImprovement`.
