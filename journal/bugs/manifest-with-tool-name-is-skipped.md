# manifest-with-tool-name-is-skipped

- Found by: a tester of verdicts (a model), at 3d7a6e8a.
- Got: A plain manifest named swagger.yaml, openapi.yaml or mkdocs.yaml is never read: a cut from 6 replicas to 1 exits with 0, 'No setting differs', also below a stated source.
- Cause: addSources in internal/fleet/render/discover.go skips toolFilePattern, and isInert in inert.go accepts the name without testing objectPattern.
- Fix: `isToolFile` serves both discovery and the inert list, and is false for a file with a Kubernetes object. Backstage's entities are none.
- Test: TestInertEditsAreJudgedByContent.
- Cost: Such a file is parsed if it has the word apiVersion.
