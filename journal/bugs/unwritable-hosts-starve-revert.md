# unwritable-hosts-starve-revert

- Found by: an independent tester (a model).
- Trigger: During a revert with budget 1, two of three hosts cannot write their file (a read-only directory). The bake is over 30 s, as it is by default.
- Got: Reverse stages alternate between the two unwritable hosts. The third is never listed and keeps the harmful value, and the rollout stays `running`.
- Cause: internal/push/rollout/host.go:207 clears the write error once a host has no permit, so it is a candidate again (inventory.go:119). selection.go:113 then sorts it to the front each time.
- Fix: Hosts that failed to write are listed last, and are not required.
- Test: `TestUnwritableHostsDoNotStarveARevert`.
