# zone-loss-reverses-harmless-rollout

- Found by: a tester of stages (a model), with real agents. No release had it.
- Symptom: One of three zones lost its power in the last stage of an inert change. The rollout reversed, and reloaded the 8 survivors.
- Cause: [The limit of a quarter](hosts-lost-one-stage-later-pass.md) treated losses as independent. The only comparison group, the last stage, had no host in that zone.
- Fix: That limit needs, beyond the losses that one failure in one zone explains, at least two more, and over a tenth of the earlier stages' hosts. Otherwise the limit is half, as in 0.5.0.
  One failure explains all losses of a zone that has no host left. In another zone, as with a rack, it explains those of the current stage or those before it.
- First attempt: one failure explained all losses of any one zone. A value that hung one of the two hosts of each stage then completed in 16 of 64 orders. It now does in 4, in each of which a whole zone hangs.
- Rejected: no limit at all for one zone. A value that hangs every host would pass in a change or a service that has only one.
- Test: `TestLossOfAZoneInTheLastStageDoesNotReverse` of `test/stagesim`.
- Cost: A value that hangs up to half of the hosts passes again if they share a zone.
