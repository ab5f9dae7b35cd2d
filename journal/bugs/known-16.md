# known-16

Found by a developer (a model), in the documents and the code.

- **An unrelated outage of a caller reverses a rollout. No fix is possible** from observation. All of a caller's hosts can depend on one updated host, so none
  is a comparison group. An outage that begins during the bake gives the same reports whether or not the value caused it; only taking the value back
  tells them apart. docs/reference/stages.md promises that reversal: `TestRequestErrorsOfTheCanaryOrACallerReverseTheRollout`.
- **About 5 of 1,000 harmless rollouts reverse or stall. No fix can remove them all.** A canary that fails by chance reports what one that the value broke reports,
  and docs/reference/stages.md promises that one failed host suffices (`TestEachExcessOfTheCanaryReversesTheRollout`). known-14.md has the rate at another threshold.
- **Another program's load reverses a rollout without `--cgroup`. Partly fixed, and open** for load that lasts two bakes: machine-load-reverses-rollout.md.
  Expected failure: `TestMachineCPUIsNotReportedAsTheServices`.
