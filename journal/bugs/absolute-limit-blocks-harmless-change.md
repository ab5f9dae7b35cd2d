# absolute-limit-blocks-harmless-change (open)

- Found by: a developer (a model), with `twin bench accuracy --seed 1310008`. It is an instance of K88, and 0.5.0 has it too.
- Symptom: 6% more CPU for one service fails `surge-entry-points`, and the oracle finds 0.2 margins.
- Cause: The first pair's control fails 5.01% of the requests, which is beyond the absolute limit, so every pair has the narrow margin. The mean control is under the limit, and the oracle's margin is over ten times as wide.
- Not built: Deciding that by the mean control only moves the edge. `TestHarmAroundTheAbsoluteLimitIsBlocked` has a harmful change with only some replicates beyond the limit.
- Test: `TestAHarmlessChangeAtTheAbsoluteLimitPasses`, an expected failure.
