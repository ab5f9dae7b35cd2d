# One mechanism for idempotency keys

## Problem

Each route had to opt in to the binding of its key, and each handler had to store its own outcome. `POST /v1/rollouts` had no binding, an abort that changed nothing stored no outcome,
and checks before a command refused the retry of an acknowledged approval.

## Decision

The router wraps every route that can change the ledger. It binds the key to the caller, the route and the body, stores the first success before it answers, and gives that to a retry.
Commands keep their own outcomes, empty ones too, because a server can fail between its command and that record. A test sends a request to every such route, and fails for a route that it lacks.

| Option | Result |
|---|---|
| Only outcomes of commands | Every check before a command must know of retries, which is the mistake that recurred. |
| Store refusals too | A pipeline that starts again with its build ID, after the approval, would get the old refusal. |
| Wrap the submission of a rehearsal | Two more commits in the latency of the main job. Its one command already binds the key. |

## Costs

A request with a key has up to two more commits, and its response of up to 32 KiB stays among the ledger's last 1,000,000 outcomes.
On three local servers of a heavily loaded machine, the median `PUT /v1/policy` took 44, 46 and 35 ms, against 27, 26 and 35 ms with 0.5.0, in alternate runs. Responses with a secret are not stored, nor is a Kubernetes admission's, which a later halt must be able to refuse.
