# slow-fsync-no-leader

- Found by: an independent tester (a model).
- Symptom: With each fsync at 1.1 s, two of three servers elected no leader for 60 s.
- Cause: A candidate campaigned again, and a leader stepped down, after about 1 s, before a peer had synced its answer.
- Fix: After two consecutive terms without a commit, these timeouts grow by 1 s, and after a third by 2 s, for a minute.
- Test: `TestReplicasWithSlowDisksElectALeader`.
- Cost: a failover within that minute takes up to 2 s longer.
- Limit: a command needs the leader's fsync and then a follower's. Above about 1.5 s each, the leader stays, but requests fail with `unavailable` after 3 s.
