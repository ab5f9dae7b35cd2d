# push-of-hand-applied-value-needs-approval

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: An owner had set the previous image on two hosts by hand, and the start of that image needed an approval.
- Cause: Each drifted value was a risk, whatever the change wrote.
- Fix: `EndsDrift` omits a managed, public value that equals the new one. It is safe now that a start commits no drift as the default.
- Test: TestAnOwnerFollowsTheIncidentGuideOverAManualFix.
- Cost: None.
