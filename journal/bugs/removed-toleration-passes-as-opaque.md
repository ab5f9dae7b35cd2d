# removed-toleration-passes-as-opaque

- Found by an independent tester (a model).
- Symptom: Removing the toleration of every node's taint passed without an approval.
- Cause: The fix of zone-pin-passes-as-opaque omitted tolerations, and exempted every selector of an operating system.
- Fix: A lost toleration needs an approval. Only a first `kubernetes.io/os: linux` is exempt.
- Test: `TestDiffNamesEditsOfPlacementAndOfInjectedSidecars`.
