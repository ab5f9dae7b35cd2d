# Exemptions of the fault checker

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: `progress`, `halt-latency` and `config-files` each excuse some histories.
- Outcome: `progress` is tightened: it accepts the attempt limit only if a worker had a fault during that rehearsal. The others stay. Promise 4 covers only hosts with a working path. A file lags behind its stage until the permit arrives, and `config-files` excuses that only for a stage or an end since the permit of the held value, or for a reimage.
- Test: A new history in TestEachDefectFailsItsCheck; TestFaultOfAWorkerExplainsTheAttemptLimit; the planted bug `agent-writes-another-value`.
- Remains: A halt in the first second after a fault has no deadline.
