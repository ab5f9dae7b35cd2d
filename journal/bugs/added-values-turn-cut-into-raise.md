# added-values-turn-cut-into-raise

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: `values-production.yaml` cuts the CPU limit from 4 cores to 1; the chart's default is 500m. twin refuses that, and asks to add the file to a source's `values`. The author does so in the same commit.
- Got: The base is rendered with the default values, so `cpu_cost` is halved. Exit code 0.
- Cause: internal/fleet/render/render.go, `tree.load`: each revision uses its own twin-review.yaml, so an edit of that file counts as an edit of the cluster.
- Fix: The head's config applies to both revisions. An edit that changes a source's entry needs an approval.
- Test: TestRevisionsAreComparedSourceBySource.
- Cost: See [the design](../review-accounting.md).
