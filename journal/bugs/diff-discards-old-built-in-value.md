# diff-discards-old-built-in-value

- Found by: an independent tester (a model).
- Trigger: An application's file lowers `concurrency` from 200 to 10, and fleet.yaml does not state the key.
- Got: It is rehearsed and reported as a rise, `8 -> 10`: 50 of 50 pass as `modelled`, and the gate is open. With 200 in fleet.yaml, 50 of 50 fail.
- Cause: internal/fleet/manifest/diff.go keeps old values of opaque keys only; internal/rehearsal/verdict/unverified.go treats a default as a guess for `multiply` but not for `set`.
- Fix: `previous` holds built-in keys too, and a submission that contradicts an assumed value is refused. Cost: such a key must first be stated in fleet.yaml. Refusing contradictions of stated values was rejected: the current config is then the truth.
- Test: `TestPreviousValueMayNotContradictAnAssumedOne`.
