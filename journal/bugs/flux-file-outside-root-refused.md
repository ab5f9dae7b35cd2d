# flux-file-outside-root-refused

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: An overlay names `../../base/deployment.yaml`. Flux allows any file of the repository, and Argo CD has an option for it.
- Got: Exit code 2, "security; file is not in or below", for every edit of it.
- Cause: internal/fleet/render/source.go, `runKustomize` has fixed flags, without `--load-restrictor`.
- Fix: The build is repeated without the load restriction if no text of its kustomizations leads outside the repository, and none has plugins.
- Test: TestOnlyTheHeadsEditsRefuseAReview.
- Cost: See [the design](../review-accounting.md).
