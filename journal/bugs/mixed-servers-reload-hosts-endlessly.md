# mixed-servers-reload-hosts-endlessly

Found by an independent tester (a model). During the rolling upgrade from a6dcb8e, hosts whose file had a value with unsorted members were rewritten and reloaded in a tight loop, outside any stage.

- Cause: an upgraded server stored a host's own value as the file spells it. A server of a6dcb8e expects it normalized, so it never found the host up to date.
- Fix: an upgraded server writes no host record before ledger version 3. It takes a batch's halts and answers with an error, so the relay asks an older server. Normalizing that one field would have left the other differences between the two releases' records.
- Test: `TestNoHostIsReloadedWhileServersDifferInARollingUpgrade`, which `scripts/check-upgrade` runs.
- Cost: from the stop of the last old server until all servers run, no host gets a permit, so rollouts and rollbacks wait. Halts work throughout.
