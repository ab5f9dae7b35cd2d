"""16 of the 18 updated hosts vanish during the last bake. The control has 16 further hosts, which no stage has listed yet."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 34 if IS_CONTROL else 18)
c.fleet_config = {"keys": {"mode": {"inert": True}}, "defaults": {"mode": "old"}}
c.store_recording(); c.start_agents(hosts, {"mode": "old"})
rollout = c.start_rollout({"services": ["web"], "set": {"mode": "new"}, "rollout": build_stages(*[(4, "1s")] * 4, (2, "10s"))})
assert wait_until(lambda: c.get_rollout(rollout)["updated_host_count"] == 18)
time.sleep(1)
c.stop_agents([host for stage in c.get_rollout(rollout)["stages"][:4] for host in stage["hosts"]])
time.sleep(3)
current = c.get_rollout(rollout)
log("during the bake:", current.get("waiting_for"), current.get("health"))
assert current["status"] == "running" and current["stage_count"] == 5
def get_decided_rollout():
    current = c.get_rollout(rollout)
    return current if current["status"] == "complete" or current["direction"] == "reverse" or current["stage_count"] > 5 else None
final = wait_until(get_decided_rollout, 55)
assert final, summarize_rollout(c.get_rollout(rollout))
check(final["direction"] == "reverse", f"16 of 18 updated hosts vanished during the bake of stage 4; the rollout is {summarize_rollout(final)}")
exit_with_result()
