# A spelling belongs to a source

An agent saved one spelling for each JSON text of a key. The plain `off` of a host and the pushed `"off"` have the same text, so three patches tried to tell
them apart by their types and by the order of writes. Each left or caused another bug.

## The rule

1. A permit names the source of each leaf: a rollout, or none for an own value. The agent stores it with the written value.
2. It saves a spelling for each value and source, and a revert restores the one of the permit's source. A spelling from another source gives only its position and comments,
   and gets the styles of the permit. Spellings of 0.5.0 and permits of an older server have no sources, and match as before.
3. A source can change without a write: by a repeated change, or in a new host's image. The permit therefore also names the sources that it replaces, where the agent's differ.
4. A host that is behind can have the committed JSON text from another source. A completion, a revert and the first report of a leaf move it to `Host.Restyled`
   if its styles differ. It counts as missing until its write.

This deletes `replaced_by`, `RecordReplacement`, `isRespelled`, and the guess that a missing leaf had been omitted, which gave false drift when the committed value changed meanwhile.

## The search

`TestHostsThatJoinOrMissStepsGetTheTypesOfTheOthers` pushes and reverts one of five sections, while hosts leave, return, and join with an image of any earlier step.
Its oracle is another YAML parser and the first host, which misses nothing: all must have its types, and each revert must restore its file byte for byte.

| Version | Failing seeds |
|---|---|
| Before | 261 of 500 |
| Rules 1 and 2, and a check of each report for the value of a reverted rollout | 130 of 500 |
| Rule 4 in place of that check, and rule 3 for a committed value | 65 of 500 |
| Rule 4 also at the first report of a leaf | 32 of 500. Most were new: the omitted leaf became the host's own absence, which a revert restored. |
| That fixed, and rule 3 for repeated changes | 4 of 700 |
| Rule 3 for the image of a host that has missed a revert | 0 of 700 |

## Rejected, on paper

- The host's own text, kept once. A revert of the later of two rollouts needs the earlier one's spelling, with any edit of its quotes.
- Two sources, own and pushed. They lose an edit of quotes between two pushes of one value.
- An override in the ledger for each host's styles. Every comparison of configs would have to read styles.

## Cost and limits

- A request has one rollout ID for each written key, and one more for each leaf of a mapping from another source. It is not measured at the scale of a fleet.
- `Host` has one more field, and `Revert` the position of its rollout's first stage. A completion and a revert visit each host of the service once more.
- Rule 4 compares with the styles of most hosts. A host whose own type differs from theirs, and that misses every revert since an equal pushed value, keeps that value.
- An edit of only quotes or a tag is still no drift.
