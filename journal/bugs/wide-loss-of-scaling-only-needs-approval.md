# wide-loss-of-scaling-only-needs-approval

- Found by a developer, while measuring model version 6.
- Got: `autoscaler.enabled: false` fails `changed-load-ramp` on one service, and is only unverified on twelve.
- Cause: The ramped services shared the spares equally, so no ramp needed much scaling.
- Fix: The service that loses most of its size gets its spares first, and so the ramp that it gets alone.
- Test: TestAnyOfManyServicesWithoutAnAutoscalerFailsTheRamp.
