# halt-id-ignored-after-restore

Found by an independent tester (a model). `twin halt --id freeze` was sent and resumed after a backup. After the restore, the same command exited 0 and reached no agent.

- Cause: relays and agents ignore the IDs of the last cleared halts, and that history outlived the restore.
- Fix: they empty it when a restore's halt arrives, and after they were cut off, because they may have missed that halt. A delayed copy of a cleared halt is then held until the next reply.
- Test: `TestClearedHaltIsHeldAgainAfterARestore`
- A restored server that started within 5 s of that resume counted the first halt's confirmations for the second (K55). A confirmation now ends once its host no longer holds the halt, so a cleared halt has none. Test: `TestAConfirmationEndsOnceItsHostHasDroppedTheHalt`
