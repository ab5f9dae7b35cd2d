# Two incidents' expectations recorded limits of the product

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: The fix of `slack-2022` was excused in `push-during-zone-loss`, and `ingress-nginx-5671` had to get no suggested value.
- Outcome: Both original expectations are back, as the expected failures `slack-2022-fix-fails-zone-loss` and `no-suggested-probe-threshold`. Any other violation fails the tests.
- Test: TestBuiltInScenariosCatchPlantedChanges and TestEachChangeGetsSuggestionsThatPass.
- Remains: The product is unchanged. Both results refuse a change, and neither is a false pass.
