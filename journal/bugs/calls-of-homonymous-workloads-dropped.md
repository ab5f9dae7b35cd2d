# calls-of-homonymous-workloads-dropped

- Found by: a developer (a model), as a consequence of workloads-of-several-kinds-merged.md.
- Got: Workloads of several kinds with one name had no calls, with only a warning, so harm to their callers and callees could pass. So had a name without a namespace that several namespaces use.
- Cause: An ambiguous name counted as a name outside the fleet.
- Fix: Each Istio proxy's series names its pod, which gives the kind: the callee's for `reporter="destination"`, and the caller's for `reporter="source"`. A call within the fleet that stays ambiguous is a partial result. Cost: up to two more queries.
- Test: `TestCallsOfWorkloadsWithOneNameAreSplitOrRefused`.
