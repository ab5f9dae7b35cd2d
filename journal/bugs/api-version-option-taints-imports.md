# api-version-option-taints-imports

- Found by: a tester of the Kubernetes fixes (a model). A regression of an earlier fix in this release.
- Got: Each module that a file with Stripe's or AWS's option `apiVersion` imports needed an approval.
- Cause: Any `apiVersion:` counted as a Kubernetes object.
- Fix: In a program other than a script, an object needs the word `kind`, and an `apiVersion` that does not start with a digit.
- Test: `TestModulesOfADeployingProgramNeedAnApproval`.
- Cost: None.
