# nested-merge-takes-wrong-value

- Found by: an independent tester (a model).
- Trigger: `<<: [*first, *second]`, where `first` gets a key from a merge of its own and `second` states that key.
- Got: The value of `second`. A change file is rehearsed with the wrong value under another change's digest, and `change diff` misses the edit.
- Cause: internal/fleet/spec/decoder.go visits merged mappings breadth-first instead of depth-first.
- Fix: Merges resolve depth-first, and two `<<` keys that conflict are an error.
- Test: `TestMergesResolveDepthFirst`.
