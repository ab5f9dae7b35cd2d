# scale-down-keeps-recovered-catch-up-stopped

- Found by: an independent tester (a model).
- Symptom: a catch-up stayed stopped after its failed host had recovered, because a healthy one was scaled down. A regression of failed-catch-up-continues.md.
- Cause: the stored failure counted all hosts of the stage.
- Fix: it names the hosts that contributed to the excess, and ends once most of those are known again. An unhealthy one that disconnects still holds it.
- Test: `TestLossOfAHealthyHostDoesNotHoldARecoveredCatchUp`.
