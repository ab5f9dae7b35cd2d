# retired-host-awaits-catch-up

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: `rollout show` had the phase "catch-up waiting" for a host that had left the fleet.
- Cause: `listMembers` added each host that is behind, also outside the fleet.
- Fix: It applies `IsInFleet`, as the list of rollouts does.
- Test: TestARetiredHostAwaitsNoCatchUp.
- Cost: None.
