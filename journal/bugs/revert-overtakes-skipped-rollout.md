# revert-overtakes-skipped-rollout

- Found by: an independent tester (a model).
- Symptom: a revert passed thanks to a later rollout, and then reached hosts that still lacked that one. Since stage-lists-host-that-is-behind.md this also hit connected hosts.
- Cause: its rehearsal assumed that all hosts have the committed values.
- Fix: it has the values that hosts which are behind still hold, also disconnected ones.
- Cost: such a revert is refused until the hosts have caught up.
- Rejected: making the revert wait on those hosts. A harmful value could fail their catch-up, and so block its own revert.
- Test: `TestRevertIsRehearsedWithTheValuesOfHostsThatAreBehind`.
