"""Under bc927a7, the operator alice aborts one rollout and reverts another. The cluster is then upgraded."""
from operator_cluster import *
c = OperatorCluster(get_released_binary(), servers=1); c.require_only_restart_scenario(); c.generate_fleet()
c.edit_fleet(lambda fleet: fleet.setdefault("keys", {}).update({key: {"inert": True} for key in ("abort_label", "revert_label")}))
c.create_snapshot(); c.start_service_agents("catalog")
token, rollouts = c.create_token("alice", "operator"), {}
if IS_CONTROL: c.upgrade_cluster()
for command, action in (("abort", "aborted"), ("revert", "reverted")):
    rollout = rollouts[action] = c.start_released_rollout({"services": ["catalog"], "set": {f"{command}_label": "x"}, "rollout": [{"budget": 1, "bake": "5s"}]})
    assert wait_until(lambda: c.get_rollout(rollout)["updated_host_count"])
    c.run("rollout", command, rollout, token=token, must_succeed=True)
    assert c.wait_rollout(rollout)["status"] == action
if not IS_CONTROL: c.upgrade_cluster()
for action, rollout in rollouts.items():
    events = [(event["action"], event["actor"]) for event in wait_until(lambda: c.call("GET", f"/v1/history?rollout={rollout}")[1]["events"])]
    check((action, "alice") in events, f"the history of the rollout that alice {action} is {events}")
exit_with_result()
