# surge-omits-small-entry-points

- Found by a developer, while measuring model version 6.
- Got: 10 replicas instead of 12 pass behind the fourth entry point of a small fleet, and not behind the first.
- Cause: `max_fraction` dropped the ranked services beyond a third of the fleet.
- Fix: They get the fault in later batches, so every fleet has its first ten surged.
- Test: TestAnEntryPointWithFewCalleesGetsASurge.
- Remainder, fixed in model version 8: an eleventh entry point got only `surge-fleet` and `surge-spike`. The surge is now repeated on up to ten omitted ones, if they send over half of the
  load of a service that the change loads. Below that share, `surge-fleet` adds more load than their doubling does. Doubling all entry points at once would saturate the control.
  Test: TestEntryPointsBeyondTheTenthGetTheirSurge. Cost: one more test for each such change or part. Limit: at most ten entry points double at once.
