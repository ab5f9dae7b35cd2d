# unstated-concurrency-cut-is-verified

- Found by an independent tester (a model), after the fixes of a6dcb8e.
- Got: `set: {concurrency: 10}` passes as `modelled` on hosts that run 64, which the fleet does not state.
- Cause: A key that the change sets counted as stated, though the effect of this one depends on its old value. A value equal to the assumed one counted as no edit.
- Fix: Both are unverified.
- Test: TestAValueThatIsJudgedAgainstAnAssumedOneIsUnverified.
