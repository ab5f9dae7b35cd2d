# erased-agent-passes-without-reload

- Found by: a tester of rollouts (a model).
- Symptom: A canary's agent lost its data directory between the write and the reload. The service was healthy on its old config, and the stage passed.
- Cause: A permitted value in the file counted as a finished apply.
- Fix: A stage stores each host's `DiskID`. A healthy host with another one is no evidence, so neither is one without its past CPU.
  The first version also ignored such a host once it failed, which an earlier case showed.
- Test: the case of this name in `TestRulesOfLateWrites` of `test/pushsim`.
- Cost: A stage whose only host has lost its data directory is repeated with another host, and has no evidence without one.
