# explanation-lacks-joint-chain (known bug 21, open)

- Found by `twin bench accuracy`, before a6dcb8e.
- Symptom: Some failures that need two controllers have no chain through both, and over a quarter of real loops are listed as plain chains.
- Wrong guess: I expected a missing link in package `causes`, and traced the test's failure. Both controllers are parallel causes of one overload there,
  and the verdict lists `autoscaler.scale_down` to `traffic.overload`, and `repair.replace` to `traffic.overload`. A link between them would invent a cause, so I added none.
- Attempt: I listed every chain of the violating service, without the test of amplification and the limit of six. That adds one within the autoscaler, and none through both.
  The failure is 0.3 points of errors on a service that both runs overload.
- Loops: ../causal-chains.md has three designs, in which more recall costs false loops. Ablation inside each verdict has not been tried.
- Test: `TestAFailureThatNeedsTwoControllersHasAChainThroughBoth`, an expected failure.
- Measured under model version 8, because the benchmark's "0 of 1" says little: 192 changes of five keys by 30% to 300%, on 24 fleets from seed 813600, each in six random built-in scenarios.
  55 failures needed two controllers, and 54 had a chain through both. The other had no chain at all, at 1.4 margins.
- Failed attempt: A chain also named the action of a second controller that caused the same last step. That explained none of those 55 further, and not the test's failure either.
  There the graph now has no action of the autoscaler before any overload of the violating service, and the control has nearly the same chains. I removed it.
- Traced for 0.6.0: Freezing either controller in both runs removes over four fifths of the first pair's harm, so the test is right. A caller's new hosts start cold in minute 33, and deepen an overload that began in minute 30.
  The trace has a record only for an overload's onset, so no rule on it can link the two. That needs a new record in the model, which was not built.
