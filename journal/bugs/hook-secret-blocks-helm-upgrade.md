# hook-secret-blocks-helm-upgrade

Found by an independent tester (a model), as a regression, with Helm and a real API server. Every upgrade of a chart failed if its Deployment read a Secret that is a Helm hook, whatever the reviews.

- Cause: Helm deletes a hook before it creates it again, and the webhook refused the deletion of any Secret that pods require.
- Fix: that rule protects against pruning, and neither Helm nor Argo CD prunes a hook, so a hook's deletion is admitted. Whoever can add the annotation can also empty the Secret.
- Remains: a ConfigMap that a workload reads cannot be a hook, because its content is gated. The manual states that.
- Test: `TestGate/secret`
