# other-service-dilutes-error-rate

- Found by: a tester (a model), as a lead. It was reproduced on a real Prometheus.
- Symptom: A host that failed half of its requests measured 0.5%, because another service on its machine had 99 times as many.
- Cause: All series that name a machine counted for its host.
- Fix: If a series has the host's service in the label `service`, those with another service of the fleet are left out. Without that label, the query itself must select.
- Test: `TestAnotherServiceOnTheMachineDilutesNoErrors`.
- Cost: none.
