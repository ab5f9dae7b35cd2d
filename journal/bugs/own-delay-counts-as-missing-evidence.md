# own-delay-counts-as-missing-evidence

- Found by: a tester of limits (a model), once, on separate machines.
- Symptom: Behind a burst of 200 starts at 44,000 agents, five harmless rollouts reversed for "no evidence".
- Cause (from the code): A survey timed out 3 s after it was planned, although the judge's view of the agents could be older than that, because of the store's mutex or a backlog of presences.
- Fix: Each relay returns a server's probe behind its presences, so the leader knows the age of its view. A survey's timeout grows by twice the highest such age since it was sent.
- Tests: `TestSurveyDoesNotTimeOutWhileTheLeaderIsBehind`, `TestPresencesAreAsOldAsTheSlowestRelaysProbe`.
- Cost: two small messages a second from each relay to each server. While a relay is paused, a host that hangs is detected up to 6 s later.
- The same mistake in the stage's timeout: it was sealed after 2 minutes, also if twin had been too slow to give its hosts their permits.
  A forward stage now waits until, for 10 s, no host has confirmed, the leader has been the same, and no step of its gate has been 2 s late.
  Tests: `TestStageOutlastsItsTimeoutWhileItsHostsAreServedSlowly`, `TestStageWaitsForASlowLeaderButNotForever`. Cost: a host that hangs can delay the bake by up to 10 minutes instead of 2, while twin is slow.
