# mapping-value-loses-names

- Found by: the corpus of the [splicing prototype](../configfile-splicing.md), one of whose files has an empty name, and then by scripted cases.
- Symptom: twin manages a mapping, as after the revert of `unset: [loggers]`, and a new or reimaged host differs from its committed members. A missing `example.com: info`
  arrived as `example: {com: info}`. The key of an empty name, as Python's root logger has, meant the whole mapping to the agent, so its removal deleted all members.
  A member of an empty name was never written.
- Cause: A write names each changed leaf by its dotted path. That states neither an empty name, nor a dotted one that the file lacks.
  I first took a change's mapping value for the trigger, but `set` has one key per member and refuses empty names.
- Fix: `findAddressablePath` makes the enclosing managed mapping the key of such a leaf. The agent keeps the spelling and the comments of that mapping's unchanged members (`keepEqualMembers`).
- Rejected: the mapping as the key of every dotted name. A host with another spelling than the majority would lose its own at a revert.
- Limit: A rollback relies on the agent's saved spelling of a dotted name that twin has removed. If the agent's data was erased since, the name [returns nested](erased-agent-data-nests-dotted-name.md).
- Test: `TestMappingValueGivesHostsItsNamesAndItsRevertRestoresTheFile`. Eight of its nine cases fail on the old code. `test/gate` has one with real processes. The random histories have no such names.
