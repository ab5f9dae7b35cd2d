# failed-controller-hook-passes-gate

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: A controller's hook failed unnoticed, and a change that needed its setting completed.
- Cause: The live mix took the agent's file for the live setting.
- Fix: `Host.Unconfirmed` keeps the values that the hook last accepted. A live mix has those, and `twin status` names the agent.
- Test: TestAControllerGetsItsOldValueAndIsNamedWhileItsHookFails.
- Cost: While a setting is undelivered, each stage rehearses one more mix. `twin rehearse` still passes; the first stage waits.
