# local-cluster-gets-port-that-browsers-refuse

- Found by: CI, in which one test of the console could not load its first page. 0.5.0 has it too.
- Symptom: One local cluster in 18,000 got port 10080, whose console Chromium refuses to open.
- Cause: The random ports began at 10000, and browsers block 10080.
- Fix: They begin at 10081.
- Test: `TestPortsAreThoseThatBrowsersAcceptAndNoConnectionTakes` of `internal/cluster/localcluster`. Cost: none.
