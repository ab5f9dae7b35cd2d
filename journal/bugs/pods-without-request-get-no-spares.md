# pods-without-request-get-no-spares

- Found by an independent tester (a model).
- Symptom: A fleet in which only DaemonSets had CPU requests got no spares. It was a regression of the fix of daemon-sets-inflate-spares.
- Cause: The mean request was 0.
- Fix: DaemonSets count if no other pod has a request.
- Test: `TestDaemonSetsDoNotShrinkTheRequestOfASpare`.
