# new-host-keeps-reverted-member

- Found by an independent tester (a model).
- Symptom: `db.max` is pushed, `db` is removed, and a host joins. After both reverts it has the pushed value, and no drift shows.
- Cause: The host took the original of `db` from the other hosts, where it had the pushed member, and the member's original from that mapping.
- Fix: A member with an earlier push gets its original as any other key of an image does.
- Test: `TestNewHostGetsTheOldValueOfAMemberAfterTheRevertsOfItsRemovalAndItsPush` in `test/gate`.
