# accepted-harm-is-charged-again (known bug 17)

- Found by a reviewer (a model) of the verdict rule, before a6dcb8e.
- Symptom: After an approved trade-off, harmless steps failed with `earlier_steps` until the config was exported.
- Cause: The baseline did not know of approvals.
- Fix: A completed rollout with an `accept` makes its services' committed values the baseline, and its revert undoes that. A value of one zone does not become the baseline, which is one config for the whole service and would then excuse harm in other zones.
- Test: `TestAcceptedHarmIsNotChargedAgain`, `TestOnlyAPersonMovesTheBaseline`.
