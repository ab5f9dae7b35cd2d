# opaque-key-ignores-fidelity

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: A new `image` for db, whose replay has 24 hosts where the recording has 6 at 88% CPU. `twin snapshot check` reports the deviation.
- Got: All 50 pass with evidence `bounded`, although the envelope means 106% CPU.
- Cause: listUnfaithful lists only modelled keys: internal/rehearsal/verdict/unverified.go:171.
- Fix: Fidelity applies to every key that alters the simulated config.
- Test: TestAnUnfaithfulReplayMakesEveryEffectiveKeyUnverified.
