# lagging-follower-withholds-revocation

- Found by: a tester who checked a record of requests (a model).
- Symptom: A revoked agent stayed connected, and got a rotated secret, while one follower could open no connection to its peers.
- Cause: A relay takes the revocations from one server, which ended that link only without a leader. This follower got heartbeats, but no entries.
- Fix: The server also ends the link once its linearizable reads have failed for 4 s: `Ledger.HasLeaderContact`.
- Test: `TestFollowerThatCannotAnswerItsLeaderClaimsNoLeader` of `internal/cluster/server`.
- Cost: One read a second for each follower. Such a follower delays a revocation by up to 8 s, and a paused one still by the link's timeout of 20 s.
