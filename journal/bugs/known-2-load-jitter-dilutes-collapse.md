# known-2-load-jitter-dilutes-collapse

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `call_factor` times 1.3 in s2 of internal/rehearsal/verdict/testdata/tipping-point. Its callee s4 has a long queue.
- Got: All 50 pass as `modelled`; both zone losses after 12 pairs.
- Cause: Inferred: only the first pair has the recorded load and faults. The others vary both (internal/rehearsal/scenario/replicate.go:44, internal/model/service.go:89), and a collapse earns at most 3 of the 9 points (internal/rehearsal/verdict/sequential.go:14).
- Fix: A cleared suspect of over five margins is tested again at the recorded load, and needs an approval if it recurs. Failing such changes was tried first: it blocked 8 of 160 common-sense changes, not 3.
- Test: TestACollapseThatRecursAtTheRecordedLoadIsNoPlainPass.
