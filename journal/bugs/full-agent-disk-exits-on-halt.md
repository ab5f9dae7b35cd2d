# full-agent-disk-exits-on-halt

- Found by: a developer (a model), in the code. A real agent on a full tmpfs of 40 MiB confirmed it.
- Symptom: The agent exited with `no space left on device` when a halt arrived, and never confirmed it.
- Cause: The halt's line in `events.jsonl` needs a new block, and any error of a step ended the agent.
- Fix: The agent keeps such events in memory, ignores permits meanwhile, and writes them once there is space. The halt itself fits into the store's preallocated log.
- Test: `TestHaltIsConfirmedOnAFullDiskAndLoggedOnceThereIsSpace`. The real agent confirmed three halts, and logged all three afterwards.
- Cost: a crash in that time loses the `halted` lines, though not the halts. The agent still exits if it cannot record an apply, or its state.
