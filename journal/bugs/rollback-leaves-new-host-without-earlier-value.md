# rollback-leaves-new-host-without-earlier-value (open)

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: New hosts get the fix of a halted rollout together with later values. After its rollback they have those beside their image's value, which no rehearsal had.
- Cause, from reading: `addFallback` records the image's value of the halted key.
- Fix: None has been tried. It should record the committed value from before the halted rollout.
- Test: The case of this name in test/knownbugs, an expected failure.
