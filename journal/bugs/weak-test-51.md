# Tests that skip

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: CI ran neither the race detector nor the rolling upgrade, and the mesh tests used one thread.
- Outcome: `.ci/run` has the race detector and the rolling upgrade. The mesh tests use one thread only under the race detector, which crashes otherwise. `.ci/run` installs every program for which a test skips, and fails if it cannot.
- Test: `.ci/run`.
- Remains: Scan recall takes hours and stays manual. Tests of vector instructions and of one socket option skip where the machine lacks them.
