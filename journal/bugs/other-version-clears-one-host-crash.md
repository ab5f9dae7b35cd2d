# other-version-clears-one-host-crash (open)

- Found by: the metamorphic search.
- Symptom: An image for a service's only host fails the crash test if its stage has 25 hosts. It passes once the other hosts get an opaque flag instead of an inert one.
- Cause: The crash run crashes all opaque values, and ends at the first. Alone, one failed host among 25 does not stop a stage.
- Failed attempt: One crash run for each value passes this case, and fails a release of 20 different images in the default stages.
- Not tried: Stage checks that count the hosts of each value as a family of their own. The simulated and the live push would both need each service's value, which the key of a run omits on purpose.
- Expected failure: `TestAnotherVersionDoesNotClearTheCrashOfAValueOnOneHost`.
