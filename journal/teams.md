# Teams, approvals and sign-in

## The problem

Any proposer could push to any service, and could not revert. An operator could approve their own change, and create a token in another's name without a trace.
So every on-call engineer needed the role that also runs code on all workers.

## Owners

`cluster/access` has the rules, without I/O. The server checks them in front of the gate's handlers, from the rehearsal's change, so the push code knows nothing of teams.

| Question | Options | Choice |
|---|---|---|
| Who approves a risk? | The changed service's owner; the owner of the service at risk | The latter. An `accept` and an unverified harm to a neighbor are the same kind, and the changer gains from both. |
| How do several owners approve? | One record that grows in the gate; one consent each, beside the gate's approval | Consents. The last one that covers a risk commits the gate's approval, so a policy without teams runs the released path. |
| Who owns `services: all`? | Every team of the recording; operators | Operators, and the pattern `*`. It covers future services, and a revert must work without a readable recording. |
| May an operator approve with a token that it created? | Refuse the creator's tokens; record the creation | Record. The first operator creates every token, so nobody could approve its changes. |
| Does an approval without a risk reach the gate? | Yes, as without teams; no | No. It would cover whatever the start's own rehearsal finds. |

Known gap: a start rehearses again if the recording has changed. If that finds a further unverified service, the gate's approval covers it for that one request,
although its owner was not asked. Any later request sees the new verdicts, and needs that owner.

## Sign-in

| Option | Result |
|---|---|
| Each request carries the provider's token | Pipelines do. A person's would expire within minutes, and a halt would then need the provider. |
| A sign-in creates a token of the ledger (chosen for people) | The halt's existing path checks it against the local replica. It keeps groups, not a role, so a new policy applies at once. |
| `oidc.RemoteKeySet` | It has no keys after a restart, and asks the provider for each bad signature. twin keeps the keys on disk, asks at most every 5 s, and gives them to the library's verifier. |
| The browser and the CLI each exchange the code | Two implementations, a client secret on every laptop, and a wider Content-Security-Policy. The servers do it, and the client keeps only the state and the PKCE verifier, so any server can finish. |

The provider is in the policy and not in flags, so that all servers agree and the history shows a change. Its secret is not, because viewers read the policy.

## The console's credential

A plain `HttpOnly` cookie goes to every port of the host, and `twin up` shares 127.0.0.1 with every local program. So the cookie holds the token encrypted, and the key is in local storage and travels
in a header. A script has only the key, another port only the cookie, and a forged request lacks the header. Servers keep no state for it.

## Tests that were replaced

`TestEveryRouteEnforcesItsRole` became `TestEveryRouteEnforcesItsRoleAndItsTeam`. It adds an importer, an owner and a stranger, and uses a real rehearsal and rollout, so cancel routes now expect only the operator.

## A flood by one team

Twelve tokens of one team submitted five times the capacity, on a fleet of 60 hosts and one worker. Another team rehearsed 12 changes in sequence, alternately with and without the flood.
The machine had a load average of 75 to 130, so the worker did not get all its cores, and the two rows differ in more than the rule.

| Rule | Worker's cores | Median wait under the flood, over that without, in three rounds |
|---|---|---|
| Equal shares | 2 | 1.83, 2.68, 1.98 |
| The tasks of a submitter with over eight rehearsals count three times | 4 | 2.10, 1.90, 1.43 |

Equal shares cannot keep the ratio at 2: the other team gets half of the cores, and first waits for running tasks. In the scheduler's simulation of 8 cores, a rehearsal of 6 s took 12.9 s with them,
and takes under 12 s with the weight. A submitter without a running task still goes first, so nobody starves, and the weight gains nothing on 2 cores.

On an idle machine with 32 cores and the reference size (`scripts/bench-flood ./twin 5`), that rule missed the target:

| Rule | Ratio in each round |
|---|---|
| The weight of three | 3.78, 2.49 |
| With [the express level](express-level.md) | 3.15, 3.07 |
| Also: an express run uses shards beside regular ones, as it does when idle, and a worker runs no more threads than it has cores | 1.73, 1.85, 1.46 |

The rest is probably that a run is slower while all cores of its machine are busy. A fleet-wide change under a flood was measured only in the simulation.

## A halt's reason

It travels in the halt's notice, because a halt without a majority may survive only in the agents. A reason that is too long or has several lines is shortened, not refused: no text may prevent a halt.
