# host-without-adopted-key-is-rehearsed-with-it

- Found by: `TestEveryForwardStageHasPassingVerdictsForWhatTheHostsHold` of `test/gate`, with seed 25.
- Symptom: A restore loses a rollout that had reached most hosts, and its value is adopted. From the next rollout of that key on, the live mix gives the adopted value also to a host whose file lacks the key.
- Cause: A host without a key is rehearsed with `Original.Value`. The first rollout took that from its old value, which was the adopted one.
- Fix: `Original.IsAdopted` marks such a value of an application key, and a host without the key does not get it.
- Rejected: storing no original. It passed the tests, but the original is also the service's baseline, which must keep the adopted value.
- Limit: A host without an adopted built-in key is still rehearsed with it, because the value that the model had before is not recorded.
- Tests: `TestHostWithoutAKeyHasItsOriginalValueUnlessThatWasAdopted`, and that seed.
