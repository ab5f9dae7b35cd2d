# init-refuses-empty-mount-point

Found by an independent tester (a model). `twin init` refused a directory whose only content was an empty `server-0`.

- Cause: the fix of init-again-overwrites-operator-token counted any such directory as a cluster.
- Fix: only its content counts, apart from `lost+found`, and only that is removed after an interruption.
- Test: `TestInitializeAcceptsAnEmptyMountPoint`
- Cost: none.
