# dry-run-passes-multiple-of-other-value (open)

- Found by the designer of the fix of multiply-lowers-edited-value (a model).
- How it shows: `--dry-run` passes a `multiply` of a built-in key that twin does not manage yet, and the start is refused because the hosts have another value.
- Cause: Agents report such a key only once a start is queued, and a dry run queues nothing.
- Failed attempt: The dry run takes the gate's own decision (`State.CheckStart`), which lacks those values.
- Not tried: A request to the agents outside the ledger, or reports of all built-in keys at all times.
- Expected failure: TestAMultipleOfAnotherValueThanTheHostsHaveIsRefused.
