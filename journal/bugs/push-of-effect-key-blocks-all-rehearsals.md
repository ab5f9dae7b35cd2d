# push-of-effect-key-blocks-all-rehearsals

- Found by an independent tester (a model).
- Symptom: After one rollout of a key and of the target of its effect, which `fleet.yaml` overrode, no rehearsal of any service ended.
- Cause: The old values were resolved as a proposer's change, which may not contradict an effect.
- Fix: Resolution rejects only proposals. Every edit of a mix is marked as held, and cannot fail. A change may also restore `fleet.yaml`'s own override, as the revert does.
- Test: `TestNoHeldValueStopsARehearsal`.
