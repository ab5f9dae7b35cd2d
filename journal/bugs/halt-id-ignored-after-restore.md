# halt-id-ignored-after-restore

Found by an independent tester (a model). `twin halt --id freeze` was sent and resumed after a backup. After the restore, the same command exited 0 and reached no agent.

- Cause: relays and agents ignore the IDs of the last cleared halts, and that history outlived the restore.
- Fix: they empty it when a restore's halt arrives, and after they were cut off, because they may have missed that halt. A delayed copy of a cleared halt is then held until the next reply.
- Test: `TestClearedHaltIsHeldAgainAfterARestore`
- Limit: if a restored server starts within 5 s of that resume, it can count the first halt's confirmations for the second.
