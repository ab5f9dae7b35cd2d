# zone-steps-add-up

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: Rollouts of 10% more `startup_time`, each with `zones` naming the service's only zone.
- Got: Seven steps complete, from 120s to 234s. As one change, 194s fails 6 scenarios.
- Cause: The baseline omits pushes that have zones: internal/rehearsal/verdict/baseline.go:21.
- Fix: The baseline undoes the pushes of every zone.
- Test: TestStepsInAZoneAddUp.
