# envelope-limit-pools-services

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: One change with a new `image` for db (3 hosts, 70% CPU) and another one for web (400 hosts), in an envelope of 2.5%. That is twin's own `suggested_envelope`.
- Got: All 50 pass with evidence `bounded`.
- Cause: The narrowest envelope is computed from the hosts of all edits, not from those that get the value: internal/rehearsal/verdict/opaque.go:25 and 85.
- Fix: The narrowest envelope is that of the hosts which get each value.
- Test: TestAnUntestedOrHarmfulEditIsNoPlainPass.
