# Hosts that a change requests and does not get

## Problem

`replicas: 100` passed without an approval on a fleet whose spares allowed 51 hosts. Every check compares the candidate with the control, and a service
that grows from 12 to 51 hosts is worse in none. Its cost was requested, so that check excused it too.

## Options

| Option | Why not |
|---|---|
| Compare the stated size with the count of spares | It misses zones, the request quota, and the spares that other services take meanwhile. It says nothing of a lower target. |
| A check that fails the scenario | Nothing is harmed in the runs, and monitoring rarely lists all capacity. A person can know that more machines will come. |
| Count unmet requests under faults too | A shortage in a surge is what the error checks measure. On `busy`, most changes of a size would need an approval. |

## Decision

In a scenario without faults, the exact pair decides. A change that can raise a service's size needs an approval if the service never reaches its new minimum,
or if it lacks more requested hosts for 30 minutes than in the control. The first rule has no control, because the request quota hides the difference
between two sizes that are both far beyond the spares. The reason gives the counts.

The share of harmless changes that this adds to the approvals was not measured; the accuracy benchmark's own tests pass unchanged.
