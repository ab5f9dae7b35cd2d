"""Another tool restores the canary's old config file early in the bake. No host runs the value, so the stage has no evidence."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 6)
c.fleet_config = {"keys": {"mode": {"inert": True}}, "defaults": {"mode": "old"}}
c.store_recording(); c.start_agents(hosts, {"mode": "old"})
rollout = c.start_rollout({"services": ["web"], "set": {"mode": "new"}, "rollout": build_stages((1, "10s"), ("100%", "10s"))})
assert wait_until(lambda: c.get_rollout(rollout)["updated_host_count"] == 1)
canary = c.get_rollout(rollout)["stages"][0]["hosts"][0]
# The control loses the value through a reimage.
if IS_CONTROL: c.reimage_host(canary, {"mode": "old"})
else:
    c.write_config(canary, {"mode": "old"})
    assert wait_until(lambda: c.get_config("web")["drift"], 6), "the drift was not reported during the bake"
assert c.get_rollout(rollout)["stage_count"] == 1
wait_until(lambda: c.get_rollout(rollout)["stage_count"] > 1, 35); time.sleep(2)
current = c.get_rollout(rollout)
sizes = [stage["host_count"] for stage in current["stages"] if stage["direction"] == "forward"]
if not IS_CONTROL: current = c.wait_rollout(rollout, 20)
log(summarize_rollout(current), "host_problems:", current.get("host_problems"))
check(max(sizes) == 1, f"the only host of stage 0 lacked the value at the end of its bake; the forward stages have {sizes} hosts; mode is {c.list_values(hosts, 'mode')}")
exit_with_result()
