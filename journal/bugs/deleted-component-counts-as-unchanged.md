# deleted-component-counts-as-unchanged

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A commit renames a component that `overlays/production` still names. The overlay renders at the base, and not at the head.
- Got: Exit code 0, and the false entry "overlays/production, which is unchanged and does not render".
- Cause: internal/fleet/render/render.go, `renderSources` asks only the head's `mayDependOn`. There internal/fleet/render/inputs.go, `listReferences` drops a path that no longer exists.
- Fix: Every source is rendered at both revisions, and one that the head breaks is an error.
- Test: TestRevisionsAreComparedSourceBySource.
- Cost: See [the design](../review-accounting.md).
