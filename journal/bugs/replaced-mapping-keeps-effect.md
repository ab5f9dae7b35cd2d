# replaced-mapping-keeps-effect

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: fleet.yaml declares an effect of `cache.gib` on `call_factor`. The change is `set: {cache: false}`.
- Got: All 50 pass as `bounded`. The rollout completes, and no host's file has `cache.gib` any more.
- Cause: An agent replaces the whole mapping (internal/push/configfile/tree.go:107). The resolver removes a key's members only for `unset` (internal/fleet/spec/resolve.go:178).
- Fix: The resolver removes the members of a replaced mapping, as agents do.
- Test: TestAnUntestedOrHarmfulEditIsNoPlainPass.
