# listed-sources-do-not-end-conflict

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: Both revisions list only `overlays/production` under `sources`. Staging defines `web` differently.
- Got: Exit code 2, with the same message.
- Cause: internal/fleet/render/discover.go, `discoverSources` still searches the rest of the directory. The message is in internal/fleet/manifest/select.go, `keepSelectedObjects`.
- Fix: The message names `ignore`. Stated sources still do not end discovery, because a new directory must not go unseen.
- Test: TestRevisionsAreComparedSourceBySource.
- Cost: See [the design](../review-accounting.md).
