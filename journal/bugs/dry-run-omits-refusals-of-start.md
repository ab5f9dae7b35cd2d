# dry-run-omits-refusals-of-start

- Found by a review of the known limits (a model), at 60fe4f96.
- How it showed: `--supersede --dry-run` passed a start that was refused, because all hosts had its values from an unfinished stage.
- Cause: A dry run ended before the gate's own decision.
- Fix: `State.CheckStart` takes that decision and discards it.
- Test: TestADryRunHasTheRefusalsOfTheStart.
- Cost: None.
