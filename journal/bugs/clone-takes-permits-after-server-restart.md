# clone-takes-permits-after-server-restart

- Found by: an independent tester (a model).
- Symptom: Clones took their hosts' permits.
- Cause: A new server got their requests before the originals' presences.
- Fix: A relay keeps refusing a clone while the original is connected to that relay.
- Test: `TestRefusedCloneReachesNoServerWhileTheOriginalIsConnected`.
