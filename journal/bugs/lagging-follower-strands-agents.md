# lagging-follower-strands-agents

- Found by: a tester who checked a record of requests (a model).
- Symptom: A zone with a follower and two relays could open no outbound connection. Agents stayed on those relays, and missed a revert.
- Cause: The follower still heard heartbeats, and announced a leader to the relays.
- Fix, test and cost: Those of lagging-follower-withholds-revocation.md. The announcement also rests on `Ledger.HasLeaderContact`.
