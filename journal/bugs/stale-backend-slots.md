# stale-backend-slots

- Found by a tester (a model) who reproduced public incidents.
- Trigger: `max_backends: 90` on a service that may grow to 120 hosts.
- Got: A pass. The model truncates the list, and 90 hosts bear every built-in scenario. A real balancer may reject the list, and keep one whose hosts a scale-in removes.
- Rejected: Freezing the list in the model. Whether a scenario grows a service past the limit depends on its spares and its load, so a limit of 119 would still pass.
- Fix: The check `unlisted_hosts` compares the largest size with the limit, whichever key moves them. A service that already exceeds it fails only if the gap widens. Deliberate
  subsetting needs an `accept`. Without a stated `autoscaler.max_hosts`, a lower limit needs an approval.
- Test: TestAServiceMustNotBeAbleToOutgrowItsBackendList.
