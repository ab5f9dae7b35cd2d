# absent-host-keeps-type-of-equal-value

- Found by: the [search of types](../value-sources.md).
- Symptom: Files have `cache: off`. A host is away from before the key's first rollout until after pushes of `"auto"` and `"off"`. It keeps the boolean, without drift.
  A new host also kept its image's tag of a pushed mapping, and the plain items of a list within one.
- Cause: Only a new file's leaves were compared by style, without their parents' tags, and the write of a mapping kept each member of equal JSON text.
- Fix: Each leaf is compared when the ledger first sees it in a file, and the write gives an equal leaf the permit's styles.
- Test: `TestHostsThatJoinOrMissStepsGetTheTypesOfTheOthers` of `test/pushsim`.
- Cost: One catch-up for such a host.
