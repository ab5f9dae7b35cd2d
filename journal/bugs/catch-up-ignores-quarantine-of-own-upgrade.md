# catch-up-ignores-quarantine-of-own-upgrade

- Found by an independent tester (a model).
- Symptom: One change upgraded a controller and set a value. After the executable's quarantine, a catch-up stage started on its verdicts.
- Cause: A catch-up checked only the controllers of the stage's snapshot.
- Fix: It also checks those of the change.
- Test: `TestCatchUpUsesNoVerdictsOfItsOwnQuarantinedController`.
