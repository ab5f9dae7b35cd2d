# reused-pair-ignores-committed-controller

- Found by: a tester of the core (a model).
- Symptom: A harmful upgrade of an autoscaler passed on reused pairs, whose control had the controller that was committed before.
- Cause: The key of a pair had the controllers' declarations only after the change, so it lacked the control's `args`, `polling`, `resolution` and `inputs`.
- Fix: The key covers the control's compiled plan too.
- Test: `TestRunKeyCoversWhatTheChangeReplacesInTheControl`.
- Cost: One more digest for each snapshot.
