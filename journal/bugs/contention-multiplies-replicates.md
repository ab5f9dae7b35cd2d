# contention-multiplies-replicates (open)

Found by a reviewer (a model), as a test limit that the redesign had dropped. With a saturated push queue, a harmless change needs up to 43 replicates instead of 4.

It breaks no promise: every verdict of the test is right, and no document limits a harmless change to 4 replicates. Contention makes services suspects by chance,
and the replicates tell those from a real victim, which the same test requires to fail. Stopping earlier would trade correctness for time, so it was not tried.

Test: a subtest of TestSaturatedPushQueueNeitherBlocksHarmlessChangesNorHidesOneVictim, an expected failure.
