# push-changes-order-of-mapping (partly fixed, open)

- Found by an independent tester (a model).
- Symptom: A route that was inserted before a catch-all reached hosts after it, a push of a list sorted the members of its items, and a diff took a moved name for no difference.
- Cause: A change holds no order of members, and its digest is promised not to depend on one.
- Fixed: An agent keeps the order of existing names: in a list's items, also if an item gains or loses a member, and for an entry whose only member is replaced,
  which used to move to the end. A diff refuses a moved name, and an order of overlapping patterns or of sort keys that hosts would not get.
- Open: A new plain name is appended, wherever the author put it. Three designs were examined and rejected:
  - Refusing it refuses every key that is added above another, which is the most ordinary edit, in files whose readers nearly all ignore order.
  - An order in the value breaks equality by text, on which drift, reverts and stored digests rest.
  - A position beside the value must pass through every setting of the ledger, adoption, restore and permit, and must survive the removal of its neighbour.
- Test: `TestItemsOfAListKeepTheOrderOfTheirMembers`, `TestWriteKeepsTheOrderOfExistingNames`, `TestPushKeepsTheOrderOfPlainNames`,
  `TestDiffRefusesAnOrderOfPatternsThatHostsWouldNotGet`, and the expected failure `TestPushKeepsThePositionOfANewName`.
