# Approvals in the decision of a start

## Problem

Seven bugs had one cause. An approval was two records: each owner's consent, without a scope, and the gate's approval, which the last owner wrote for whatever existed then.
The owners were checked before the start's rehearsal, the gate's approval after it, and the consents were deleted by a third command.

## Decision

There is one record, the consent. It holds its approver and the risks that were shown, under the digest of the change and its old values. A start lists its risks each time that it is checked,
and needs a consent from an owner of each. The decision that starts it names those consents and the policy revision (`ledger.Premises`); the ledger checks and deletes them.
If they are outdated, the gate checks the start again.

| Risk | Identified by | Why not more |
|---|---|---|
| Harm | The service | The digest has the `accept`. |
| An unverified key | Service, key, and the stated risk without amounts and scenario | Each recording gives other amounts, so the exact text would void nearly every approval before its start. |
| Drift | Service, key and value | A record for each host would have 40,000 entries, and the same value on a further host is the same loss. |
| Missing signals, a stale recording | The service | The start overwrites nothing there. |

## Options that were not taken

- **The ledger evaluates the teams and the verdicts itself.** Every release would then have to apply the same ownership and assessment rules to old entries.
- **An operator for every truncated list of services.** A team that edits eleven of its own services would need one. Instead a verdict names every harmed service, with a short reason after the tenth,
  and a truncated key counts for all changed services.
- **Refusing to approve a start's own rehearsal.** It is the one that shows a new risk. The index of proposers by digest makes it safe.

## Costs

- A risk that first appears in the start's rehearsal needs another approval, also without teams. Chance harm in a fleet-wide change can do that after each recording.
- Whoever has ever submitted a digest cannot approve it under `teams`.
- Until every server has ledger version 5, only operators can approve, with the scope of 0.5.0. Owners' consents of 0.5.0 name no risks, and no longer count.
