# return-hides-unmeasurable-envelope

- Found by: a tester of verdicts (a model).
- Symptom: An envelope that stages cannot measure on two hosts needed no approval if another service returned to the same value.
- Cause: `countRecipients` counted the hosts of the return, on which no stage enforces the envelope.
- Fix: It omits them.
- Test: `TestTheHostsOfAReturnDoNotMakeAnEnvelopeMeasurable`.
- Cost: None.
