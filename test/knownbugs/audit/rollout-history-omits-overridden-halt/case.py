"""A rollout is reverted under a fleet-wide halt that was issued after it had ended."""
from operator_cluster import *
c = OperatorCluster(servers=1); c.require_only_restart_scenario(); c.generate_fleet(); c.create_snapshot()
c.start_service_agents("catalog")
rollout = c.start_rollout({"services": ["catalog"], "set": {"banner_text": "x"}, "rollout": [{"budget": 1, "bake": "60s"}]})
assert wait_until(lambda: c.get_rollout(rollout)["updated_host_count"])
commands = [("rollout", "abort", rollout), ("halt", "--all")]
for command in reversed(commands) if IS_CONTROL else commands: c.run(*command, must_succeed=True)
c.run("rollout", "revert", rollout, must_succeed=True)
assert c.wait_rollout(rollout)["status"] == "reverted" and c.get_status()["halts"]
actions = [event["action"] for event in json.loads(c.run("history", rollout, "--json", must_succeed=True).stdout)["events"]]
check("halted" in actions, f"the revert wrote to a host under a fleet-wide halt; `twin history ROLLOUT` lists {actions}")
exit_with_result()
