# separate-leader-changes-end-wait

- Found by: an independent tester (a model).
- Trigger: `twin rehearse --priority batch` gets no verdict for a minute, during which the leader is killed or paused seven times, each for at most 4 s.
- Got: exit code 3 with "no answer ... within 10s", while the cluster answered other clients and the rehearsal continued.
- Cause: The failover timeout counted the time for which a healthy leader held the repeated long poll, and no long poll lasted its 20 s.
- Fix: After a failover timeout, `WaitForRehearsal` sends a request without a wait, whose answer resets the failure count.
- Test: `TestWaitForRehearsalOutlastsSeparateLeaderChanges`.
