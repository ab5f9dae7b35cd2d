# host-specific-parent-keeps-reverted-value

- Found by the push simulator, seed 13506292.
- Symptom: A rollout of `db.pool.max` is reverted, and a later start finds no majority for `db.pool`. A new host whose image has the reverted value keeps it.
- Cause: `db.pool` became host-specific with all its members. `Service.PushedDigests` records values only from then on, so the earlier one counted as the image's own.
- Fix: A path that has a managed member does not become host-specific. Its other members still can.
- Tests: `TestNewHostLosesARevertedMemberOfAKeyThatDiffersOnEveryHost`, and the seed. Both fail on the old code.
