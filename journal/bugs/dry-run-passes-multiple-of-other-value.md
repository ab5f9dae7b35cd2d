# dry-run-passes-multiple-of-other-value

- Found by the designer of the fix of multiply-lowers-edited-value (a model).
- Symptom: `--dry-run` passes a `multiply` of a built-in key that twin does not manage yet, and the start is refused because the hosts have another value.
- Cause: Agents report such a key only once a start is queued, and a dry run queues nothing.
- Failed attempt: The dry run takes the gate's own decision (`State.CheckStart`), which lacks those values.
- Fix: A dry run stores the multiplied built-in keys in `Service.RequestedPaths` if a connected host has not reported one, and waits for the reports as long as a start does.
- Rejected: reports of all built-in keys at all times, which would enlarge every host's record.
- Test: `TestAMultipleOfAnotherValueThanTheHostsHaveIsRefused` of `test/gate`.
- Cost: The first such dry run of a key commits one decision, and makes the service's agents report once. It waits for up to 10 s. They go on reporting that key.
