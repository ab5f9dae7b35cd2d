# host-without-adopted-key-is-rehearsed-with-it

- Found by: `TestEveryForwardStageHasPassingVerdictsForWhatTheHostsHold` of `test/gate`, with seed 25.
- Symptom: A restore loses a rollout that had reached most hosts, and its value is adopted. From the next rollout of that key on, the live mix gives the adopted value also to a host whose file lacks the key.
- Cause: A host without a key is rehearsed with `Original.Value`. The first rollout took that from its old value, which was the adopted one.
- Fix: `Original.IsAdopted` marks such a value, and a host without the key keeps `Original.Given`, which `fleet.yaml` had at that rollout's start. So the start changes nothing for that host.
- Rejected: storing no original. It passed the tests, but the original is also the service's baseline, which must keep the adopted value.
- A first fix gave such a host no value, and so had to omit built-in keys. It also took the value of `fleet.yaml` for an adopted one if only a minority had drifted.
- Tests: `TestFirstRolloutOfAnAdoptedKeyKeepsTheValueOfAHostWithoutIt`, of whose five cases four fail on the first fix; `TestStageIsRehearsedWithoutAnAdoptedBuiltInKeyOnTheHostThatLacksIt`; that seed.
