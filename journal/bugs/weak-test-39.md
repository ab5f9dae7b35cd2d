# `final-config` accepted any fault as an explanation

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: A rollout could end without a host whenever any server or relay had a fault at any time of its life, which is nearly always.
- Outcome: Tightened. Only a fault of the host's agent, or simultaneous faults of all relays, explain it. The other changes stay: the 100 ms cover the clocks of separate machines, the longer final wait does not extend the 15 s deadline, and an absent host must still catch up in time.
- Test: Two new histories in TestEachDefectFailsItsCheck, which the old check accepted; TestFaultsOfAllRelaysExplainAnEndWithoutAHost; the planted bug `hosts-never-catch-up`.
- Remains: A fault of any server or relay still pauses the 15 s deadline.
