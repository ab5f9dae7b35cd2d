# returning-hosts-catch-up-serially

- Found by: a tester of limits (a model).
- Symptom: 398 hosts that had missed one fleet-wide rollout, and one in each of 24 services, needed 106 s to catch up, with bakes of 4 s.
- Cause: A rollout had one catch-up at a time, and all 24 sets of sources had the fleet-wide one.
- Fix: Each set of ended rollouts has one catch-up at a time, and they share each rollout's budget. An open rollout still has one, because it numbers its stages.
- Test: `TestCatchUpsWithDifferentEndedRolloutsRunSideBySide`. The case takes 5 s.
- Cost: a harmful value can reach its rollout's whole budget in several services before the first of those catch-ups fails, as it could in one stage.
