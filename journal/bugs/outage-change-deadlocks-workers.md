# outage-change-deadlocks-workers

- Found by: a tester of verdicts (a model).
- Symptom: After a worker's restart, a change that crashes a service got no verdicts, and blocked all other changes.
- Cause: An evaluation whose first pair is a cone reported an execution for ever. Its task kept a core while it waited for pairs that needed one.
- Fix: Any first pair ends that report. A first pair also always executes in the process that builds the verdict.
- Test: `TestAnEvaluationThatStartsWithAConeStopsReportingAnExecution`.
- Cost: None.
