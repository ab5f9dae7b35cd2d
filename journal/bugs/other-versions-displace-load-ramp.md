# other-versions-displace-load-ramp

- Found by: a tester of verdicts (a model).
- Symptom: A tripled CPU cost passed beside new versions of five unconnected services.
- Cause: `changed-load-ramp` samples five of the changed services.
- Fix: Parts, as in caller-edit-clears-callee-errors.
- Test: `TestOtherVersionsDoNotDisplaceAServiceFromTheLoadRamp`.
- Cost: That of parts.
