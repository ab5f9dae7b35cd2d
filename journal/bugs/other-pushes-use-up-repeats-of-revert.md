# other-pushes-use-up-repeats-of-revert

- Found by the fault harness, seeds 1608 and 1611, with faults of agents and late requests.
- Symptom: A harmless revert was refused: "rehearsed 13 times, and key cpu_cost of host catalog-0004 changed during the last rehearsal".
- Cause: Repeats after other rollouts' completions counted toward the limit of three, so the first host that fell behind afterwards refused the revert.
- Fix: Only one value that changes four times refuses it. Cost: while different hosts keep falling behind, the revert repeats until its request's timeout.
- Test: TestRevertIsRefusedOnlyForOneUnstableValue, which fails with the earlier counting.
