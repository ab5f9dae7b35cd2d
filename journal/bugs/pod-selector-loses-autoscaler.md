# pod-selector-loses-autoscaler

- Found by: an independent tester (a model).
- Got: With `--selector 'pod=~...'`, services were named after ReplicaSets and had no autoscalers.
- Cause: The matcher also applied to series without a `pod` label.
- Fix: Matchers of pods, containers and nodes apply only to the series of pods.
- Test: `TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits`.
