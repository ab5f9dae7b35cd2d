# closed-stages-are-kept-forever

- Found by: a tester of limits (a model), as leads from the code (K107).
- Symptom: The ledger kept every write of every stage, with the values that it named. Permits expired only after an hour of one leadership, so frequent elections kept all of them.
- Cause: The API lists a past stage's hosts from its record. The timer of the permits started with each term.
- Fix: At each full hour of the wall clock, the leader deletes the expired permits, and replaces each stage that is a day old, unless its rollout is open, by the names of its hosts. That also frees its shared values.
- Test: `TestExpiredStagesKeepOnlyTheirHosts`, `TestHourlyActionRunsUnderFrequentElections`.
- Cost: a new kind of record, `stage_hosts`, from ledger version 5. The names stay as history, as the summaries and the verdicts do: a name for each write.
