# overlay-below-base-name-is-hidden

- Found by: a tester of verdicts (a model), at 3d7a6e8a.
- Got: If any directory above a production overlay has base, common or shared in its name (knowledge-base/production), a preview overlay that extends it still hides its cut from 6 replicas to 1.
- Cause: mayBeDeployed in internal/fleet/render/accounting.go matches basePattern against the whole path instead of its last element.
- Fix: A source counts as never deployed alone only at or below a directory named exactly base or bases, or if its own name is common or shared, and only if an includer is outside that directory. Matching the last element alone failed TestOverlayIsRenderedWithItsBase, whose base is `base/web`.
- Test: TestEditThatTheRenderingHidesNeedsAnApproval.
- Cost: An edit of `common/web` or `web-base` that every overlay overrides needs an approval.
