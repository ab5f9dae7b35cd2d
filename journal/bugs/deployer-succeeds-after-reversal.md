# deployer-succeeds-after-reversal

- Found by: a reader of the code (a model), K116. Open.
- Got: `kubectl rollout status` exits with 0 after twin has reversed the update. `helm upgrade --wait` reads the same status.
- Cause: The reversal restores the old template, and the Deployment is then complete. Both tools compare the status with the current spec, and not with the one that they applied.
- Not built: a condition `ProgressDeadlineExceeded` before the restoration. Kubernetes' controller owns that condition, and only a client that watches at that moment would see it.
  Keeping the failed template would let Kubernetes complete the update if the record is lost.
- Test: `TestStages/exit-code`, an expected failure.
