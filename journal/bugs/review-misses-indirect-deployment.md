# review-misses-indirect-deployment

- Found by: a developer and a tester (models). Open; no fix was tried.
- Got: `twin review` exits with 0 after an edit of a constant that a deploying Java program imports, of outside values that a script names as `env/$ENV.yaml`, or of an overlay below `base` that another overrides.
- Cause: Imports are followed in four languages, a variable in a file's name matches nothing, and nothing in the repository shows that such an overlay is deployed.
- Test: `TestKnownBugsOfTheAccounting`, an expected failure.
