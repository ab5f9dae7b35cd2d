# application-set-values-hide-edit

- Found by: a tester of verdicts (a model), at 3d7a6e8a.
- Got: With an ApplicationSet whose path is '{{path}}' and which passes Helm values, a template edit that cuts 6 replicas to 1 under those values exits with 0; so does one under the Application's namespace.
- Cause: readDeployer in internal/fleet/render/deployers.go drops a deployer whose path is a template, and findOtherRenderer reads only unread files. It also ignores destination.namespace and helm.releaseName.
- Fix: A templated path stands for each source directory that it may match. A chart whose template decides by a release or namespace that differs from its deployer's needs an approval.
- Test: TestEditThatTheRenderingHidesNeedsAnApproval.
- Cost: Generators are not evaluated, so `{{path}}` with values or patches asks for an approval in every directory. A decision is found by a pattern in the template's actions; one behind a helper's result or in a packaged dependency is missed.
