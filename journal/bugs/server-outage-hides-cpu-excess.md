# server-outage-hides-cpu-excess

- Found by: an independent tester (a model).
- Symptom: Tripled CPU passed after a leader outage.
- Cause: The stage's age stops without a leader.
- Fix: The agent keeps each stage's earliest known start.
- Test: `TestPastCPUOutlastsARestartAndALeaderOutage`.
