# The package layout

## The server

`cluster/server` had 11,305 lines without its tests. Nearly all were methods of `Server` or of `leaderState`, which embeds it, so every
function could reach every cache and mutex, and the gate's rules took an `*http.Request`.

| Option | Result |
|---|---|
| Move the gate's glue into `push/gate` | Rejected. That package is a step function, and admission reads the ledger and submits rehearsals. |
| Move files, and pass the server to them | Rejected. Every field would be exported, and the dependencies would stay invisible. |
| One package for each owner of state, with its dependencies in a `Config` | Chosen. The server has 2,900 lines, and the largest new package, `admission`, 2,200. |

The seams follow the fields: the scheduler's mutex, sessions and inputs went to `dispatch`, the topology caches to `catalog`, and so on.
The handlers were first separated from their logic inside the old package, and a program that used the type checker then moved the declarations.
It exported only what another package referred to, and listed the references back into the server. Those were the config and three metrics.

Two first attempts were too wide. `admission` filled in the private fields of a submission, which became `SubmitRefit`.
It also used three helpers of `secrets`, which became `UnsealChange`.
The admission of Kubernetes objects stays in `admission`: it is a dry run of a start, and would need most of `startAttempt` exported.

Tests that start a cluster stay with the server, because they use only its API. Unit tests moved with their code, unchanged but for names.
The webhook's test of a silent connection now builds a `Sender` instead of a `leaderState`.

Three orders changed, each only for a request that is invalid or has no idempotency key:

- An approval whose body does not decode gets `invalid_input` before a stale `expected_state` gets `conflict`.
- A malformed `wait` for suggestions is refused before the ledger is read.
- A request without a key gets one random ID, where each of its ledger commands got another. It so behaves like a request with a key.

## The layers

The earlier test had one layer for `cluster`, `push`, `store` and `rpc`, so only the linter kept `store` from `push`. It rewrote two imports
before it checked them, and did not look at `api`, at tests, or at files of other platforms.

| Exception | Options | Choice |
|---|---|---|
| `api` imported `fleet/spec` and `rehearsal/verdict`, and through that the model | Copy the types and convert; raw JSON fields; move the types | `api/spec` and `api/verdict`. `spec` had no internal import. A copy would have to follow each field. |
| `rehearsal/engine` imported `cluster/distributed` | An interface in the engine; move the package | `internal/distributed`. It never knew the cluster, and the interface would have repeated its four structs. |
| `model` and `verdict` imported `push/health` | Inject the function; move the package | `model/health`. It imports only `spec`. |

The full order does not apply to tests: those of manifests edit files with `push/configfile`, and the model's golden digests need scenarios.
A package's own tests obey the main boundaries. An external test package is a client, and may start a whole cluster.

## Dead and repeated code

`deadcode -test` found one unused function in the two modules. Eight more are unreachable from `twin`; the adapters or the simulators use them.
The code for older programs serves rolling upgrades or stored data, so it stays.

Of 727 pairs of similar passages, nearly all are generated code, import lists, or lists of fields and constants. Two were the same logic:
the start of control runs for warming and for prewarming, which is merged, and the eviction in the stores of pairs and of fork prefixes. The second store has since been deleted with the forks.
