# slow-fsync-no-leader

- Found by: an independent tester (a model).
- Symptom: With each fsync at 1.1 s, two of three servers elected no leader for 60 s.
- Cause: A candidate campaigned again, and a leader stepped down, after about 1 s, before a peer had synced its answer.
- Fix: After two consecutive terms without a commit, these timeouts grow by 1 s, and after a third by 2 s, for a minute.
- Test: `TestReplicasWithSlowDisksElectALeader`.
- Cost: a failover within that minute takes up to 2 s longer.
- Second fix: a command needs the leader's fsync and then a follower's, so above about 1.5 s each every request failed with `unavailable` after 3 s. After one such failure under an unchanged leader,
  a server's timeout is 10 s, until a minute passes without a slow call. Test: `TestTimeoutGrowsAfterACallThatTheSameLeaderWasTooSlowFor`. Cost: in that minute, a server that is cut off answers 7 s later.
- Measured: with 1.7 s on all three servers, none of 15 writes succeeded in 70 s before. Now all do, in 5 to 7 s each, once the elections have settled after 30 s.
- Limit: such disks are too slow for a permit's 3 s, so no stage applies. Halts work.
