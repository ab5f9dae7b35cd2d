# User documents, effects and the client API

None of these choices affects speed measurably, so they were decided by cases, not by timing.

## One parser for YAML and JSON

A change reaches a server as a file's text or as JSON. Two parsers could accept different things, or give one
change two digests. The first version parsed JSON as YAML. That is wrong at the edges: JSON allows surrogate pairs
and raw control characters that YAML rejects. JSON is now converted to the YAML node tree, and one decoder reads
both. Fuzz tests check that a parsed document keeps its digest through JSON.

An application value keeps its type. Treating everything that looks like a number as one would have pushed the
version string "1.10" to hosts as 1.1.

## What an effect does

| Option | Failing case |
|---|---|
| Every effect sets its target, after all layers | A change to `startup_time` is masked by an effect on it, and passes |
| Every effect sets its target in its own layer | Of two keys that each cost CPU, only the last counts |
| Every effect multiplies | `crash` and `reload` are not numbers |
| Chosen: a factor for `cpu_cost`, otherwise set in the key's own layer | Two keys in one layer may disagree; that is an error |

## A scenario's name is in its digest

A verdict contains the scenario's name. Without the name in the digest, two equal scenarios with different names
would write different bytes under one key and raise the mismatch alarm. The price is one more run after a rename.

## HTTP/JSON for clients, Connect between nodes

Protobuf's JSON mapping writes 64-bit integers as strings, and the CLI's documents have numbers. Keeping Connect
for clients would have meant two definitions of each document and a converter. The client API therefore serves the
CLI's documents directly.

## `rehearsal show` exits with 3 while a rehearsal runs

Exit code 0 would mean only "shown". But `twin rehearsal show ID && deploy` would then treat an unfinished or failed
rehearsal as a pass, so the exit code follows the status.
