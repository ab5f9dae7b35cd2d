# push-deletes-managed-dotted-sibling

Also `dotted-sibling-causes-false-drift`, `revert-skips-shadowed-dotted-name` and `revert-loses-own-dotted-sibling`.

- Found by: a tester of real agents, with the loggers `"org.hibernate"` and `"org.hibernate.SQL"`.
- Symptom: A push of the longer name deleted the managed shorter one on every host. In the other order, the start invented drift, after which a revert wrote nothing. The revert of their mapping's removal lost the shorter one.
- Cause: A server knew a key's dotted names only from the report of its mapping. Otherwise it took the longer name for a member, which displaces a value and which the shorter name's report hides.
- Fix: Agents report which dots of each key lie inside names (`PermitRequest.dotted_names`). A value under a dotted name neither displaces a longer path nor is displaced by one (`Leaf.IsFlatName`).
  A rollout that needs both also manages their mapping, whose report has both.
- The first fix caused three bugs, which a new tester found within ten minutes. It let the rollout own that mapping, so a push of another logger blocked its revert (`dotted-pair-blocks-revert-by-sibling`). The mapping is now only captured.
  The shorter name's rollout still covered the longer one, so its revert was refused (`dotted-pair-revert-refused-as-adopted`). `Config.CopyPaths` now leaves it out.
  A value for `org` displaced both names in the ledger and not in the file, so its stage repeated for ever (`push-of-flat-prefix-never-ends`). They now stay in both.
- That tester also found the loss for a prefix without a dot (`push-beside-managed-prefix-deletes-siblings`, `unset-beside-managed-prefix-does-nothing`, `revert-of-prefix-loses-flat-name`), and the false drift for a removal (`unset-of-flat-name-causes-false-drift`).
  An agent now also marks a value that dotted names extend.
- The simulator has no admission, which adds the removal of each managed member of an edited key. So on real servers the shorter name's push still deleted the longer one, although all simulated cases passed. Those implied edits no longer change the config.
  `twin rollout show` still lists them.
- A third tester found that `{}` then kept the names in the ledger and not in the file, which stalled its rollout (`empty-mapping-over-flat-names-stalls`, `TestEmptyMappingReplacesTheDottedNamesBesideIt`).
  The loss also remained beside a managed top-level value, which has no mapping to manage (`top-level-prefix-deletes-flat-names`). That start is refused until the value is released (`TestPushOfANameBesideAManagedTopLevelValueIsRefused`).
  A queued start still needed the lock of the whole mapping, so another logger's rollout refused it (`queued-dotted-start-is-refused`, `TestPushOfADottedNameWaitsForNoOtherNameOfItsMapping`).
- Rejected: Refusing a member of any managed value, which needs no new field. It would refuse a common edit of loggers, and leave the false drift.
  A path syntax that separates such names would change every stored path.
- Test: `TestPushOfADottedNameKeepsTheOneBesideIt` of `test/pushsim`, and `TestPushOfAShorterDottedNameKeepsAPushedLongerOne` of `test/gate`.
- Cost: One more field in a request, for dotted keys only; agents of 0.5.0 lack it, and keep the bug. The other names of that mapping become managed, so a hand edit of them is drift.
