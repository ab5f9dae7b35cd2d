# owner-cannot-abort-own-workload

- Found by a tester of access control (a model), at 60fe4f96.
- Got: the owner of a workload could not abort its rollout if the review also had another team's.
- Cause: ownership took the services of the review.
- Fix: it takes the rollout's workload if it has one.
- Test: TestAWorkloadsOwnerDecidesOnItsRollout.
- Cost: none.
