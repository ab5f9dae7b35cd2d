# join-under-halt-splits-later-rollout

- Found by the seeded model of the push, seed 55001360.
- Symptom: A joining host held both keys of an aborted rollout. A write outside any stage took one back, and the halt of an earlier rollout kept the other.
- Cause: Under a halt, a join gives a host the config from before the halted rollout, key by key. It ignored that a key which it cannot write may hold a later rollout's value.
  The seed reaches that state through equal timestamps, which real clocks do not give. An image with an unfinished rollout's values reaches it on real processes.
- Fix: Such a host gets no part of its join until the halt ends.
- Test: That seed of `TestHostsGetOnlyRehearsedStates`, and `TestJoinUnderAHaltTakesBackNoPartOfALaterRollout` in `test/gate`.
