# removed-calls-count-as-restored-traffic

- Found by: a developer (a model), whose test of a revert passed unexpectedly.
- Symptom: After a push had lowered a `call_factor` to 0.2, a value of 2.5 passed, although the callee of that soft or asynchronous call then failed 39% of its requests. On a fresh fleet it failed. A revert passed without even an approval.
- Cause: Requests that reach a service only in the candidate count as failed in the control, up to the recorded load. That excuses the traffic which a fix restores, but it also counted the calls that the control never makes.
- Fix: That bound is the recorded load less what the pushed values of `call_factor` remove, through any depth of calls. The pair's ID covers those reductions.
- Test: `TestCallsThatAPushHasRemovedAreNoRestoredTraffic`.
- Cost: No verdict changes without such a push. With one, a fix of a caller is excused for less of the traffic that it restores.
