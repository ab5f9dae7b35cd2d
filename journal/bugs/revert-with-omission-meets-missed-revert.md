# revert-with-omission-meets-missed-revert

- Found by the seeded model of the push: seed 55001927, the only violation in seeds 55001200 to 55002699. 5bbaea3b has it too.
- Symptom: A host skips a halted rollout through a fix, and then misses the revert of another rollout. The fix's revert gives it the value from before the halted rollout,
  beside the other's reverted value. No rehearsal had that pair. It lasts until the host's catch-up.
- Cause: `PlanOmissions` assumes that the host has got every ended revert, but an unfinished revert's write includes only those that share a key.
- Failed attempt: Merging the ended reverts into a write with omissions fixes this seed and breaks seed 55002480, in which the merged revert omits a rollout that was halted after its rehearsal.
  Waiting for the earlier revert was not built: that one waits for the later.
- Fix: A rehearsed omission does not count for a host that lacks an ended revert. The revert then waits there, as for any unrehearsed omission, until the halted rollout is resumed or replaced.
- Test: Both seeds in `TestHostsGetOnlyRehearsedStates`, and `TestRevertOfAFixGivesARehearsedConfigToAHostThatMissedAnotherRevert` in `test/gate`, replace the expected failure.
