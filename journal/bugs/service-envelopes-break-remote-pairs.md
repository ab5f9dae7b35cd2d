# service-envelopes-break-remote-pairs

- Found by: a tester of verdicts (a model).
- Symptom: A version with `service_envelopes` beside a modelled edit ended with an error in a cluster.
- Cause: The pair without an envelope kept those of the services, which other workers refuse as invalid.
- Fix: `Change.LimitEnvelope` narrows or removes both.
- Test: `TestAModelledEditBesideServiceEnvelopesHasValidPairs`.
- Cost: None.
