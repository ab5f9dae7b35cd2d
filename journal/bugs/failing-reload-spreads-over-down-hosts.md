# failing-reload-spreads-over-down-hosts

- Found by: the earlier case `broken-health-command-passes`, which the fix of [failed-reload-of-down-host-reverses-fix](failed-reload-of-down-host-reverses-fix.md) had made wrong again.
- Symptom: With a health command that never passes, a value whose reload fails reached three of four hosts.
- Cause: Hosts that stay down let the rollout go on to a majority, in case the service needs a quorum. That ignored their failed reloads.
- Fix: If no host has started, a reload that still fails at the end of its stage reverses the rollout.
- Test: `TestReloadThatKeepsFailingOnADownHostReachesNoOther`
- Cost: The fix of a quorum service reverses if its reload command fails without the quorum, as in 0.5.0.
