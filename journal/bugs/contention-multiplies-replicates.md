# contention-multiplies-replicates (open)

- Found by a reviewer (a model), as a test limit that the redesign had dropped. With a saturated push queue, a harmless change needs up to 43 replicates instead of 4.
- It breaks no promise. Every verdict of the test is right, and no document limits a harmless change to 4 replicates. [docs/reference/verdicts.md](../../docs/reference/verdicts.md#the-test) prescribes
  up to 32, and 31 more at the recorded load. One scenario of the test has a fault on a fraction of the hosts, which takes 12 pairs even without any contention.
- Cause: Contention makes services suspects by chance, and the replicates tell those from a real victim, which the same test requires to fail.
- Failed attempts: I ended the test after four pairs. If open suspects then pass, six tests of harmful changes get a false pass, one of 39 margins.
  If they fail, seven of this test's eight harmless cases are blocked. So the further pairs are what makes both verdicts right.
- Expected failure: a subtest of TestSaturatedPushQueueNeitherBlocksHarmlessChangesNorHidesOneVictim.
