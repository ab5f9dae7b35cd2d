# here-document-hides-script-edit

- Found by: a tester of the Kubernetes fixes (a model). A regression of an earlier fix in this release.
- Got: A script applied a Deployment from a here-document. A cut of its replicas in a function's argument, a `case` or a one-line `if` exited with 0.
- Cause: Only the variables of a deploying line counted, and only assignments at the start of a line.
- Fix: That of [script-input-of-helm-is-inert](script-input-of-helm-is-inert.md).
- Test: `TestEachLineOfADeployingScriptCounts`.
- Cost: See there.
