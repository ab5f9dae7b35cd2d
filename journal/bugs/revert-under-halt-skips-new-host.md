# revert-under-halt-skips-new-host

- Found by: a tester of the operator's tools (a model), at 47b591d7.
- Symptom: After `halt --all` and a revert, a new and a reimaged host kept the reverted version of their image until the resume.
- Cause: Only a value that twin had written counted as a missed revert. Any other needed a join or a catch-up, which the halt stops.
- Fix: While a halt stops that write and not the revert, the withdrawal of a reverted value belongs to the revert. Without a halt it stays a rehearsed catch-up.
- Test: `TestRevertUnderAHaltReachesImagesWithItsValue`
- Cost: None. A host that also lacks another value still waits for the resume, because it gets no part of a config.
