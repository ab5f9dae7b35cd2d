# Servers without a recording visit every host in each pass

- Found by: a developer, in a profile of 260,000 stand-ins that connected to a new cluster.
- Showed: a fifth of each server's CPU time in `UpdatePresences`, although no presence changed.
- Cause: the catalog returned a new empty recording at each call, which counted as a change.
- Fix: it returns the same one.
- Test: `TestAbsentRecordingIsTheSameAtEachCall`.
- Cost: none.
