# steps-get-smaller-faults

- Found by: the metamorphic search.
- Symptom: Six frontends each added calls to db and passed, although their sum fails `changed-surge`.
- Cause: Each step had only its own service's surge.
- Fix: A deployed change also gets the faults of one change with the services whose earlier pushes add calls to those that it loads.
- Test: `TestStepsGetTheFaultsOfTheirSum`, `TestAHarmfulChangeStaysBlockedInSteps`.
- Cost: After such pushes, one more test in each relative scenario.
