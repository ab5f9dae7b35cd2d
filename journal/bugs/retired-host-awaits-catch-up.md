# retired-host-awaits-catch-up

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: `rollout show` had the phase "catch-up waiting" for a host that had left the fleet.
- Cause: `listMembers` added each host that is behind, also outside the fleet.
- Fix: The phase applies `IsInFleet`, as the list of rollouts does. Such a host is named only if it may hold a reverted value; a first attempt dropped that too.
- Test: TestARetiredHostAwaitsNoCatchUp.
- Cost: None.
