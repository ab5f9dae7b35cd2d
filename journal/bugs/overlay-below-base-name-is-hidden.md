# overlay-below-base-name-is-hidden

- Found by: a tester of verdicts (a model), at 3d7a6e8a.
- Got: If any directory above a production overlay has base, common or shared in its name (knowledge-base/production), a preview overlay that extends it still hides its cut from 6 replicas to 1.
- Cause: mayBeDeployed in internal/fleet/render/accounting.go matches basePattern against the whole path instead of its last element.
- Fix: Only a directory whose own name is base, bases, common or shared counts as never deployed alone.
- Test: TestEditThatTheRenderingHidesNeedsAnApproval.
- Cost: An edit of `base/web` that every overlay overrides needs an approval.
