# added-capacity-charged-with-overload

- Found by the accuracy benchmark, at a6dcb8e.
- Got: After a push overloads a service, more replicas fail with `earlier_steps`.
- Cause: The new hosts' start makes one check slightly worse, so the change was charged with the whole overload.
- Fix: A change that only raises size limits counts only with earlier steps of those limits.
- Fixed later, in [accepted-harm-is-charged-again](accepted-harm-is-charged-again.md): Any other slight step was charged with an accepted trade-off until the config is exported, because a snapshot does not say which pushes were accepted. Moving the baseline at each `accept` would also forget the harm that it did not name.
- Test: TestAddedCapacityIsNotChargedWithTheOverloadThatItRelieves.
