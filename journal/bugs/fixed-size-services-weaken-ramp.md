# fixed-size-services-weaken-ramp

- Found by a review of the rule (a model), before a6dcb8e.
- Got: `autoscaler.enabled: false` fails for one service, and only needs an approval together with services that cannot scale.
- Cause: Those took places in the ramp's sample, and shares of its spares.
- Fix: Only services that can grow come first in the sample, and share the spares. A change of over five such services still only needs an approval.
- Test: TestServicesThatCannotGrowDoNotWeakenTheRamp.
