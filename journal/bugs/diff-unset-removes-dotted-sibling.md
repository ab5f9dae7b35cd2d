# diff-unset-removes-dotted-sibling

- Found by: an independent tester (a model).
- Got: Removing `org.hibernate` from a file also removed `org.hibernate.SQL` from every host.
- Cause: A push removes every key that extends an edited key by a dot. The diff checked only how new leaves nest.
- Fix: The diff sets such fields again after an `unset`, and refuses a `set`. For an application's file it runs the agent's own editor on the old file, and fails unless the result equals the new one. That replaces the diff's copy of the nesting rule.
- Test: `TestDiffOfAnApplicationFileReproducesItOrFails`, `TestDiffKeepsALabelThatExtendsARemovedOne`.
