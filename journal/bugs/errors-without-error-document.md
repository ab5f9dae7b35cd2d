# errors-without-error-document

- Found by: an independent tester (a model).
- Trigger: An unknown path outside `/v1/`, a wrong method on `/readyz`, or an unknown profile.
- Got: 404 or 405 with plain text.
- Cause: internal/cluster/server/routes.go handles unknown endpoints only under `/v1/`.
- Fix: Unknown paths, assets and profiles get `not_found`.
- Test: `TestUnknownPathsHaveAnErrorDocument`.
