# revert-ignores-behind-callee

- Found by: an independent tester (a model).
- Symptom: a revert tripled the calls to hosts of another service that lacked a saving, and passed.
- Cause: its rehearsal had the values of hosts that are behind only in its own services.
- Fix: stages, completions, rechecks and reverts share one list of variants. A catch-up's rehearsal has all services' values too.
- Tests: `TestRevertMustPassWithTheValuesOfACalleeThatIsBehind`, `TestCatchUpMustPassWithTheValuesOfACalleeThatIsBehind`.
