"""A value makes the start take 5 s instead of under 2 s. An inert rollout reloads the same hosts during its bake. It must still reverse."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 8)
c.fleet_config = {"keys": {key: {"inert": True} for key in ("mode", "banner")}, "defaults": {"mode": "old", "startup_time": "2s"}}
c.store_recording(); c.start_agents([])
HOST_DIRECTORY = "cd $(dirname $TWIN_HOST_CONFIG); "
for host in hosts: c.start_agent(host, "web", "--cgroup", f"{c.dir}/cgroup", "--reload-command", HOST_DIRECTORY + "! grep -q slow config.json || sleep 5", config={"mode": "old"})
c.wait_for_agents()
slow = c.start_rollout({"services": ["web"], "set": {"mode": "slow"}, "rollout": build_stages((2, "15s"), ("100%", "15s"))})
assert wait_until(lambda: any(entry["check"] == "startup_time" and entry["measured"] > 2 for entry in c.get_rollout(slow)["health"]))
log("during the bake:", c.get_rollout(slow).get("waiting_for"))
if not IS_CONTROL:
    other = c.start_rollout({"services": ["web"], "set": {"banner": "new"}, "rollout": build_stages(("100%", "1s"))})
    log("the inert rollout:", summarize_rollout(c.wait_rollout(other, 25)))
def get_decided_rollout():
    current = c.get_rollout(slow)
    return current if current["direction"] == "reverse" or current["stage_count"] > 1 else None
final = wait_until(get_decided_rollout, 45)
assert final, summarize_rollout(c.get_rollout(slow))
check(final["direction"] == "reverse", f"stage 0 started 2.5 times slower; the stages have {[stage['host_count'] for stage in final['stages']]} hosts; the rollout is {summarize_rollout(final)}")
exit_with_result()
