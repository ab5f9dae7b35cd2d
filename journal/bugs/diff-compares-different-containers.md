# diff-compares-different-containers

- Found by: an independent tester (a model).
- Got: Removing a first-listed sidecar while cutting the application's memory to a quarter gave `memory_limit` times 2.
- Cause: Each version chose its own main container.
- Fix: Limits are held by container name, and both versions use one main container, or the diff refuses. A raise of a guessed main container's limit, which may be a sidecar's, is no gain.
- Test: `TestDiffComparesEachContainerWithItself`.
