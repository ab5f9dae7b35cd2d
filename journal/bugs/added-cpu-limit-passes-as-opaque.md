# added-cpu-limit-passes-as-opaque

- Found by: an independent tester (a model).
- Got: A first CPU limit of 250m on pods that use one core passed as `bounded`, and needed no approval.
- Cause: Without an old limit there is no factor, so the deepest possible cut was an ordinary opaque key.
- Fix: The diff names each first CPU or memory limit of a running container in `pod.added_limits`, which is unverified. `previous` cannot carry that, because it is outside the digest. Cost: a generous first limit needs an approval too, because a recording has no absolute use of single containers.
- Tests: `TestDiffNamesTheFirstLimitsOfRunningContainers`, `TestUnverifiedKeysNameWhatIsMissing`.
