# Reverts in any order

An agent saved the spelling of each key by itself. What lies between keys was lost: the order of two removed names, and an alias of another key's anchor.
`configfile.Outline` is one more record for the whole file. It keeps removed names at their positions, and the anchors and aliases that a write can dissolve.

Saving the whole file before each write was rejected on paper: reverts come in any order, and people edit the file between them.

## The search

`TestRevertsInAnyOrderRestoreAYAMLFile` pushes two to four random changes to one of seven sections, and reverts them in random order. Every rollout must end, a push must change only its keys,
and the file must return byte for byte, without drift. The simulator's agent now prepares its writes with the real agent's code.

| Section | Failing seeds of 50, before | After, of 400 |
|---|---|---|
| Ordered rules with comments | 7 | 0 |
| Dotted names | 12 | 0 |
| An alias | 50 | 0 |
| Merge keys | 48 | 0 |
| An empty mapping | 13 | 0 |
| Names with a leading dot | 21 | 0 |

The seventh section has plain and tagged scalars. A host that joins before the reverts must get the same values; that check came after this table.
The search found five new bugs of dotted names. One [lost a pushed value](bugs/revert-of-prefix-undoes-later-dotted-name.md), and [one is open](bugs/new-host-keeps-removed-dotted-names.md).
With the new host, 1 of 3,500 seeds fails (3185): two comments appear twice after a removed name was added again.

## What failed

- Removing keys last, so that one write empties no section that it also fills, put comments on the new name. Five of 400 seeds then had a comment twice.
  The first section therefore has a member that no change removes: the comments of an emptied section are still not restored exactly.
- Restoring a name before its nearest successor, instead of the one that comes first in the file, follows a successor that a later push has added again at the end.
