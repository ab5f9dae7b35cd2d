# console-cannot-halt-catch-up

- Found by an independent tester (a model).
- Symptom: During a catch-up, the rollout's page said "Next step: none", and had no Halt or Resume.
- Cause: The page knew only the rollout's outcome.
- Fix: The server states the rollout's `phase` and `next_step`. The page offers a halt unless that is "none", and shows every halt that covers the rollout.
- Test: `TestCatchUpHasTheControlsOfAHalt`, `TestCatchUpShowsItsHaltAndItsFailure`.
