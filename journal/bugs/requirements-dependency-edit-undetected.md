# requirements-dependency-edit-undetected

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A chart of `apiVersion: v1` lists `file://../common` in requirements.yaml. A named template of `common` cuts its 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/inputs.go, `listReferences` reads only Chart.yaml. So `mayDependOn` is false, and `renderSources` uses the head's rendering for both revisions.
- Fix: Every source is rendered at both revisions, and local dependencies are built at any depth.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
