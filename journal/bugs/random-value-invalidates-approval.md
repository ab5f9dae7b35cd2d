# random-value-invalidates-approval

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A chart has a `randAlphaNum` pod annotation, as Helm's manual suggests. A commit adds a toleration. An operator approves the review, and the pipeline repeats it on the same commits.
- Got: Exit code 1, with a new rehearsal that needs a new approval.
- Cause: internal/fleet/render/render.go, `renderSources` shares a rendering only if no input differs. Otherwise the random value enters the change's digest.
- Fix: A source that differs is rendered twice, and the texts that vary become a placeholder of the revision.
- Test: TestRandomValuesRenderEquallyInEachReview.
- Cost: See [the design](../review-accounting.md).
