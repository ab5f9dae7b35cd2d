# envelope-ignores-unstated-settings

- Found by an independent tester (a model), after the fixes of a6dcb8e.
- Got: A version of a service at 58% CPU passes as `bounded` because twin assumes an autoscaler. With `autoscaler.enabled: false` stated, it fails.
- Cause: Only modelled keys were checked for their dependence on unstated settings.
- Fix: An opaque key is unverified if its service would need an autoscaler that nothing shows. The other defaults still apply to an envelope, or nearly every version on a fleet with few stated settings would need an approval.
- Test: TestAnEnvelopeThatAnAssumedAutoscalerAbsorbsIsUnverified.
