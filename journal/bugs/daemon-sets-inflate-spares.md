# daemon-sets-inflate-spares

- Found by an independent tester (a model), as a lead.
- Symptom: An import had more spares than the services' pods could use.
- Cause: The small requests of DaemonSets lowered the mean request of a spare.
- Fix: That mean omits them.
- Test: `TestDaemonSetsDoNotShrinkTheRequestOfASpare`.
