# locked-dependency-not-built

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A chart has a dependency from an HTTP repository, and a committed Chart.lock. The pipeline has never run `helm repo add`, nor does the example in pull-requests.md.
- Got: Exit code 2, "no repository definition". The message names the remedy.
- Cause: internal/fleet/render/source.go, `runHelm` runs `helm dependency build` without registering the chart's repositories.
- Fix: The repositories are added to a temporary copy of Helm's list.
- Test: TestLockedDependencyIsBuilt.
- Cost: See [the design](../review-accounting.md).
