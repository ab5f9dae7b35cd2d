# pruned-configmap-breaks-reversal

- Found by a tester on the real control plane. Fixed.
- Trigger: a review renames a ConfigMap, as Kustomize's generator does, and has a crashing image. The old ConfigMap is pruned, before, during or after the update.
- Got: the webhook admitted the deletion. The reversal restored a template whose ConfigMap was gone, so no replacement or added pod could start. During the update, any edit of that ConfigMap was admitted too.
- Cause: the review covers the deletion, and only a Deployment's current template counted as a reader.
- Fix: an update's record names the ConfigMaps of both templates, which count as read. With stages, the deletion of one that an update reads or a Deployment requires is refused.
- Cost: a `helm upgrade` that renames a ConfigMap fails at its pruning, and succeeds when repeated after the rollout (Helm 4.2). No Argo CD or Flux was run.
- Not built: storing copies and restoring them at a reversal. Old pods could not be replaced during the update, and the controller would have to write ConfigMaps in every namespace.
- Test: `TestStages/pruning`.
