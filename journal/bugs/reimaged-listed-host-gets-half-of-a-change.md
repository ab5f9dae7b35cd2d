# reimaged-listed-host-gets-half-of-a-change

- Found by: an independent tester (a model).
- Symptom: a host was reimaged before it confirmed a stage. Its catch-up wrote one key of an earlier change without the one that this stage replaces. A regression of stage-lists-host-that-is-behind.md.
- Cause: a catch-up left out the keys of a stage that had listed the host, and that stage now waits for the catch-up.
- Fix: the catch-up also writes the committed values of those keys.
- Test: `TestCatchUpIncludesAKeyOfAStageThatTheHostHasNotApplied`.
