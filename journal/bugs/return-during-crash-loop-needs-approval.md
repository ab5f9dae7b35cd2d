# return-during-crash-loop-needs-approval

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: The recording showed a crash loop, so the return from it was unverified and needed a second person.
- Cause: The replay's fidelity counted, although a return without an effect takes no evidence from the replay.
- Fix: `listLowFidelityKeys` omits the opaque keys of such a return.
- Test: TestAReturnWithoutAnEffectNeedsNoFidelity.
- Cost: Part of model version 8.
