# cone-first-verdict-runs-in-series

- Found by a developer (a model), in a trace of an emulated cluster, at d71b6bca.
- Got: A failing version of a hub waited 205 s on 150 workers. Its verdicts executed all their pairs on their own workers.
- Cause: A first pair that is a cone reported no cost, so every later pair counted as short.
- Fix: A cone's boundary gives the cost of a full run, and every pair is placed by its predicted cost.
- Test: TestAnEvaluationThatStartsWithAConeExecutesNoOtherBoundary.
- Cost: More tasks for the leader, which I did not count; see [the journal entry](../chains-of-rounds.md).
