# misordered-peers-stop-healthy-majority

Found by an independent tester (a model). One of three servers ran for 3 s with its `--peers` reversed. The other two then accepted no write until it returned.

- Cause: a server checked only that a message was for its own position. The middle one took the sender's new boot ID for that of the first, which then entered the barrier.
- Fix: a request names its sender's address, and is refused if the receiver lists that address at another position. The barrier is unchanged.
- Rejected: storing the position. A first start in the wrong order would then refuse the right one.
- Also: an empty directory that had once started without `--peers` refused the right count. A store that never passed the barrier now takes any count.
- Test: `TestMessageFromAnotherPositionIsRefused`, `TestEmptyReplicaJoinsAfterAStartWithoutPeers`
- Limit: the check needs this release on both sides, and one spelling of the address.
