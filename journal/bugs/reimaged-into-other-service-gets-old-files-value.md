# A host that is reimaged into another service gets a value of its previous file

- Found by an independent tester (a model).
- Trigger: no fault. A rollout removes `upstream` from web. A web host is reimaged, with an empty disk, as a host of api, whose file has no such key. The same happens if api's image has the value that web pushed.
- Got: the agent writes `upstream: web-legacy:80` into it and reloads, at once. No drift is reported.
- Cause: internal/push/rollout/keystate.go, observeKnownKey returns early if the fingerprint is unchanged, so the old disk's `Original` survives the reimage, and the move restores it.
- Fix: A host that joins another service with no record of a write has an image, and is observed like a new host.
- Test: TestHostThatIsReimagedForAnotherServiceKeepsItsFile.
- Cost: a moved host that lost only its agent's disk keeps the previous service's values.
- Later: undoing pushed removals at a move brought this back, because an unreported path looks like a removed one. A new data directory with a new service now keeps no `ErasedWrites`.
  The case of this name in `TestRulesOfMoves` of `test/pushsim` shows it.
