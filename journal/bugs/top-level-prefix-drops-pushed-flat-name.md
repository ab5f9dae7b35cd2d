# top-level-prefix-drops-pushed-flat-name (open)

- Found by: a tester of config files (a model).
- Symptom: The top-level `"pool.min"` is pushed, and then `pool` beside it. A new host keeps its image's `"pool.min"`, and is neither behind nor drifted.
- Cause, by reading: No mapping can be captured at the top level, so `Config.SetPath` of `pool` drops the committed `pool.min`, which the agents keep.
- Attempts: None, for lack of time.
- Expected failure: `TestNewHostGetsAPushedTopLevelNameBesideItsPrefix` of `test/pushsim`.
