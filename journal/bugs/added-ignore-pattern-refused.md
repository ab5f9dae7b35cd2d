# added-ignore-pattern-refused

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: Production and staging define `web` differently. A commit only adds `ignore: [overlays/staging]`.
- Got: Exit code 2, which asks for that same edit. No approval can override it.
- Cause: internal/fleet/render/render.go, `tree.load` renders the base without the head's file, so `keepSelectedObjects` finds both definitions.
- Fix: The head's config applies to both revisions. An edit that hides a file needs an approval.
- Test: TestRevisionsAreComparedSourceBySource.
- Cost: See [the design](../review-accounting.md).
