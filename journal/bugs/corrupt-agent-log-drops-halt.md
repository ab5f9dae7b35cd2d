# corrupt-agent-log-drops-halt

- Found by: an independent tester (a model).
- Symptom: An agent silently lost a stored halt.
- Cause: Pebble reads corruption in the last block as a torn tail.
- Fix: A separate file counts the commits, and an agent that lacks some refuses to start.
- Test: `TestCorruptLastRecordIsNotReadAsOlderState`.
