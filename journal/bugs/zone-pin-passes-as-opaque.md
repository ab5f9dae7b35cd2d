# zone-pin-passes-as-opaque

- Found by an independent tester (a model).
- Symptom: A `nodeSelector` for one zone passed every zone loss, and so did a CPU limit of 10m for Istio's sidecar.
- Cause: Both were plain opaque keys.
- Fix: Edits that restrict placement, weaken a spread or cut an injected sidecar need an approval.
- Test: `TestDiffNamesEditsOfPlacementAndOfInjectedSidecars`.
