"""A slow start needs one of two pushed repair settings. Both are reverted, the older one first. The second revert must be rehearsed and refused."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 8)
c.fleet_config = {"defaults": {**STARTUP_DEFAULTS, **SHORT_GRACE}}
c.store_recording(); c.start_agents(hosts, SHORT_GRACE)
def push_settings(settings): return c.complete_rollout({"services": ["web"], "set": settings, "rollout": build_stages(("100%", "1s"))})
def count_rehearsals(): return len(c.call("GET", "/v1/rehearsals")[1]["rehearsals"])
older = push_settings({"repair.failure_threshold": 12})
push_settings(SLOW_START)
newer = push_settings({"repair.startup_grace": "2m"})
# Both orders lead to the same config.
first, second = (newer, older) if IS_CONTROL else (older, newer)
c.revert_rollout(first)
rehearsal_count = count_rehearsals()
result = c.run("rollout", "revert", second)
assert result.returncode in (0, 1), result.text
if result.returncode == 0: wait_until(lambda: c.get_rollout(second)["status"] == "reverted")
log(result.text.splitlines()[0])
check(result.returncode == 1, f"the second revert exited {result.returncode} after {count_rehearsals() - rehearsal_count} rehearsals; {hosts[0]} has {c.read_config(hosts[0])}")
exit_with_result()
