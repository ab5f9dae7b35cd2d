# variable-path-hides-outside-deployer

- Found by: a tester of the Kubernetes fixes (a model).
- Got: A review of one chart exited with 0 after a cut in Terraform's `variables.tf`, or in a script that names `$ROOT/charts/web`.
- Cause: Only a file that itself had the chart's literal path counted.
- Fix: All files of such a program count. A variable may stand for the start of the path, or for its last element.
- Not covered: a chart's bare name after `cd charts`, and a values file whose name has a variable.
- Test: `TestDeployersOutsideTheReviewedDirectoryCount`.
- Cost: An edit of another deploying script of the same program needs an approval too.
