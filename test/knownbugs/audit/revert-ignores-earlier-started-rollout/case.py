"""Two rollouts reach most hosts after a third has completed, and pass only with its value. The revert of the third must be rehearsed and refused."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 8)
c.fleet_config = {"defaults": STARTUP_DEFAULTS}
c.store_recording(); c.start_agents(hosts, {"local": "keep"})
def build_change(settings, *stages): return {"services": ["web"], "set": settings, "rollout": build_stages(*stages)}
def wait_for_hosts(rollout, count): assert wait_until(lambda: c.get_rollout(rollout)["updated_host_count"] >= count, 40, 0.05), summarize_rollout(c.get_rollout(rollout))
def push_protection(): return c.complete_rollout(build_change({"repair.failure_threshold": 12}, ("100%", "1s")))
def count_rehearsals(): return len(c.call("GET", "/v1/rehearsals")[1]["rehearsals"])
if IS_CONTROL: protection = push_protection()
dependents = []
for settings in (SLOW_START, SHORT_GRACE):
    dependents.append(c.start_rollout(build_change(settings, (1, "2s"), ("100%", "30s"))))
    if settings is SLOW_START: wait_for_hosts(dependents[-1], 1)
    assert c.call("POST", "/v1/halts", {"id": f"halt-{len(dependents)}", "rollout": dependents[-1]})[0] == 200
if not IS_CONTROL: protection = push_protection()
for rollout in dependents:
    c.run("rollout", "resume", rollout, must_succeed=True); wait_for_hosts(rollout, 8)
    c.run("rollout", "abort", rollout, must_succeed=True)
rehearsal_count = count_rehearsals()
result = c.run("rollout", "revert", protection)
assert result.returncode in (0, 1), result.text
if result.returncode == 0: wait_until(lambda: c.get_rollout(protection)["status"] == "reverted")
log(result.text.splitlines()[0])
check(result.returncode == 1, f"the revert exited {result.returncode} after {count_rehearsals() - rehearsal_count} rehearsals; {hosts[0]} has {c.read_config(hosts[0])}")
exit_with_result()
