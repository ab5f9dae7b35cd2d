# repair-of-broken-overlay-refused

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: An overlay names a base that does not exist. A commit corrects the path.
- Got: Exit code 2, for the base revision. No commit of the pull request and no approval can override it.
- Cause: internal/fleet/render/render.go, `renderSources` returns the error of either revision.
- Fix: A fault of the base needs an approval, and is no error.
- Test: TestOnlyTheHeadsEditsRefuseAReview.
- Cost: See [the design](../review-accounting.md).
