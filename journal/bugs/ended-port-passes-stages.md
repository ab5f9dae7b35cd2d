# ended-port-passes-stages

Found by an independent tester (a model), with a real Prometheus. A value ended the series of the port with 99% of a host's requests. A second port kept reporting no errors, and the rollout completed.

- Cause: the covered share of the requests was relative to the current series, which no longer had that port.
- Fix: a host is missing if the series of half of its baseline's requests have ended, and it has no new series. A new one stands for a changed label.
- Later, by another tester: any new series excused the end, even an idle port's with a changed label, and requests that moved to an existing series counted as lost, which reversed a harmless rollout.
  New series now need a twentieth of the ended requests, and remaining ones with over half of the baseline's suffice.
- Test: `TestHostWhoseBusiestSeriesHasEndedIsMissing`
- Remains (K37): a query that adds a host's ports into one series hides their end.
- Failed attempt, undone: a host whose requests had fallen twentyfold beyond the others' was no evidence. That [held the fix of a retry storm](fix-of-retry-storm-stalls.md) and [reversed a harmless value](fewer-requests-reverse-harmless-rollout.md).
  A value that is meant to remove requests gives the same samples as an ended port, so no rule on the two queries separates them.
- Expected failure of what remains: `TestSumOfPortsWhoseBusiestHasEndedIsNoEvidence` of `internal/push/signals`.
