# push-deletes-managed-dotted-sibling

Also `dotted-sibling-causes-false-drift`, `revert-skips-shadowed-dotted-name` and `revert-loses-own-dotted-sibling`.

- Found by: a tester of real agents, with the loggers `"org.hibernate"` and `"org.hibernate.SQL"`.
- Symptom: A push of the longer name deleted the managed shorter one on every host. In the other order, the start invented drift, after which a revert wrote nothing. The revert of their mapping's removal lost the shorter one.
- Cause: A server knew a key's dotted names only from the report of its mapping. Otherwise it took the longer name for a member, which displaces a value and which the shorter name's report hides.
- Fix: Agents report which dots of each key lie inside names (`PermitRequest.dotted_names`). A value under a dotted name neither displaces a longer path nor is displaced by one (`Leaf.IsFlatName`).
  A rollout that needs both also manages the shorter one's parent, whose report has both.
- Rejected: Refusing a member of any managed value, which needs no new field. It would refuse a common edit of loggers, and leave the false drift.
  A path syntax that separates such names would change every stored path.
- Test: `TestPushOfADottedNameKeepsTheOneBesideIt` of `test/pushsim`.
- Cost: One more field in a request, for dotted keys only; agents of 0.5.0 lack it, and keep the bug. The other names with the same beginning become managed, so a hand edit of them is drift.
