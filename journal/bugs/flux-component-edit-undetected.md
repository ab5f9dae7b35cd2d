# flux-component-edit-undetected

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A Flux Kustomization names a component in `spec.components`, and no kustomization.yaml does. The component cuts 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/discover.go, `addSources` marks a component's files in `isReferenced`, although no source renders it. internal/fleet/render/render.go, `addFile` takes that for rendered.
- Fix: A changed file that no source reads, and that is not inert, needs an approval. So does the edit of a component that a deployer adds.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
