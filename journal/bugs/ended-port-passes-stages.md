# ended-port-passes-stages

Found by an independent tester (a model), with a real Prometheus. A value ended the series of the port with 99% of a host's requests. A second port kept reporting no errors, and the rollout completed.

- Cause: the covered share of the requests was relative to the current series, which no longer had that port.
- Fix: a host is missing if the series of half of its baseline's requests have ended, and it has no new series. A new one stands for a changed label.
- Later, by another tester: any new series excused the end, even an idle port's with a changed label, and requests that moved to an existing series counted as lost, which reversed a harmless rollout.
  New series now need a twentieth of the ended requests, and remaining ones with over half of the baseline's suffice.
- K37: a query that adds a host's ports into one series hides their end. With `requests_per_second`, a host of the stage whose requests have fallen twentyfold, relative to the service's other hosts, is now no evidence,
  like one without requests. An excess of errors on it still counts. Test: `TestHostThatAloneLosesNearlyAllRequestsIsNoEvidence`. It needs no further query. A service of one host whose demand falls that much gives no evidence either.
- Remains: a smaller share in such a sum, which looks like a change of traffic, and Kubernetes replicas, which have no rate of their own at the baseline.
- Test: `TestHostWhoseBusiestSeriesHasEndedIsMissing`
- Expected failure of what remains: `TestSumOfPortsThatLosesFourFifthsOfItsRequestsIsNoEvidence` of `test/stagesim`.
