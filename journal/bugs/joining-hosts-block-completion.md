# A rollout never completes while new hosts keep joining

- Found by an independent tester (a model).
- Trigger: a fleet-wide rollout to 3,000 hosts has updated all of them. A new agent connects about once a second (autoscaling, pods), and one rehearsal takes about 2.7 s. At 40,000 hosts both the rate and the duration are larger.
- Got: it waits for "the rehearsal of stage 1" as long as hosts join, and keeps its key locked. The gate submits one urgent 50-scenario rehearsal after the other (11 in 30 s); each passes and is discarded, and each holds the turn that all other rollouts' stages need.
- Cause: planner.go planFinish sets `proposal.Hosts = listLackingHosts()` anew at each step, and internal/cluster/server/rollout_stage.go repeatRequest drops a pass unless the hosts are exactly `passedHosts`.
- Fix: The rehearsal of a completion depends only on the recording's hosts that no stage has updated.
- Test: TestJoiningHostsDoNotChangeTheRehearsalOfACompletion.
