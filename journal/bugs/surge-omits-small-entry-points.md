# surge-omits-small-entry-points

- Found by a developer, while measuring model version 6.
- Got: 10 replicas instead of 12 pass behind the fourth entry point of a small fleet, and not behind the first.
- Cause: `max_fraction` dropped the ranked services beyond a third of the fleet.
- Fix: They get the fault in later batches, so every fleet has its first ten surged. An eleventh still gets only `surge-fleet` and `surge-spike`.
- Test: TestAnEntryPointWithFewCalleesGetsASurge.
