# push-changes-order-of-mapping

- Found by an independent tester (a model).
- Symptom: A route that was inserted before a catch-all reached hosts after it, a push of a list sorted the members of its items, and a diff took a moved name for no difference.
- Cause: A change holds no order of members, and its digest is promised not to depend on one.
- Fixed: An agent keeps the order of existing names: in a list's items, also if an item gains or loses a member, and for an entry whose only member is replaced,
  which used to move to the end. A diff refuses a moved name.
- Remainder: A new plain name was appended, wherever the author put it.
- Fix: A change has an `order`, which the diff fills for each mapping that gains a name and for those in an edited list. The rollout's record holds it, and a permit carries
  that of every rollout of its keys, so a host that skips versions gets it too. It lists all names of a mapping, and so survives the removal of a neighbour.
  The guesses about patterns and sort keys are gone: a diff now requires the whole order.
- Rejected:
  - Refusing the position refuses every key that is added above another, which is the most ordinary edit.
  - An order in the value breaks equality by text, on which drift, reverts and stored digests rest.
  - A position in each setting must pass through every adoption, restore and migration.
- Limit: The order is not compared, so a host's own reordering is no drift. A revert restores a removed name where the agent saw it, and appends it on a host that never had it.
- Test: `TestItemsOfAListKeepTheOrderOfTheirMembers`, `TestWriteKeepsTheOrderOfExistingNames`, `TestWriteGivesNewNamesThePositionsOfTheNewVersion`, and `TestEveryHostGetsTheOrderOfTheNewFile` in `test/gate`.
  The last two replace the expected failure, and four refusals of the diff's tests, whose edits now give hosts the right order.
- Expected failure of what remains: `TestRevertRestoresThePositionOfANameThatAnImageLacks` of `test/pushsim`.
- Attempt, on paper: only the agents that removed the name know its position. Reporting it needs a field in every host's record for a key without a value, and a vote among hosts.
