# new-hosts-block-permits

Found by a developer (a model), with an earlier tester's case. After 200 rollouts of one key, 6,000 new hosts connected to servers with 4 cores.
A revert of two other hosts had not ended after 20 s. With a6dcb8e it took 1 s.

- Cause: to recognize a pushed value in its image, each new host read the whole history of each key. A batch of them outlasted the 3 s of a permit, so no request in it was answered.
- Fix: a batch reads each history record once. After 20,000 of them, it defers the remaining new agents to their next request. The revert takes 1 s again.
- Test: `TestNewHostsShareABoundedNumberOfHistoryReads`
- Cost: if the new hosts of many services with long histories connect together, some wait for a multiple of 3 s.
