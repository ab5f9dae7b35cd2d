"""A proposer starts the rehearsal of a halted rollout again with --supersede."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 4)
c.fleet_config = {"keys": {"mode": {"inert": True}}, "defaults": {"mode": "old"}}
c.store_recording(); c.start_agents(hosts, {"mode": "old"})
proposer = c.create_token("pipeline")
rollout = c.start_rollout({"services": ["web"], "set": {"mode": "new"}, "rollout": build_stages((1, "5s"), ("100%", "1s"))})
assert wait_until(lambda: "new" in c.list_values(hosts, "mode"))
c.run("halt", rollout, must_succeed=True)
for action in ("resume", "abort"): assert c.run("rollout", action, rollout, token=proposer).returncode == 4
result = c.run("rollout", "start", c.get_rollout(rollout)["rehearsal"], *([] if IS_CONTROL else ["--supersede"]), token=proposer)
wait_until(lambda: "old" not in c.list_values(hosts, "mode"), 15)
values, status = c.list_values(hosts, "mode"), c.get_rollout(rollout)["status"]
check(values.count("new") == 1 and status == "halted", f"the proposer's start exited {result.returncode}; the operator's halted rollout is {status}; halts in force: {len(c.call('GET', '/v1/halts')[1]['halts'])}; mode is {values}")
exit_with_result()
