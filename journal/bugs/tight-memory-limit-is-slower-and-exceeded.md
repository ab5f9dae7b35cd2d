# tight-memory-limit-is-slower-and-exceeded (open)

- Found by: a tester of verdicts (a model), at 4d82e6ad. The slowdown is a regression of the second attempt at [worker-memory-limit-is-not-a-hard-bound](worker-memory-limit-is-not-a-hard-bound.md).
- Symptom: At 40,000 hosts, workers with limits of 280 and 300 MiB peaked at 295 to 315. Six narrow changes took 64 to 80 s, against 28 to 43 s at 47b591d7, on a shared machine. A limit of 400 MiB held, at the earlier speed.
- Cause (by reading): `enforceMemoryLimit` evicts and sheds at shares of the budget without the executable, so work is repeated. The collector's limit can still rise to 5/6 of the whole, which leaves the executable too little below 420 MiB.
- Fix: None. Undoing that attempt saves time and raises each peak; its file has the measurements.
- Test: `TestResidentMemoryStaysWithinASmallLimit`, an expected failure, shows an exceeded limit. No test shows the slowdown.
