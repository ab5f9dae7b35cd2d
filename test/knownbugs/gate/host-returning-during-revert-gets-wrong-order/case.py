"""B needs A. Hosts miss the revert of B, and return while the revert of A is under way."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100}); hosts = c.add_hosts("web", 6)
c.fleet_config = {"defaults": {**STARTUP_DEFAULTS, **SHORT_GRACE}}
c.store_recording(); c.start_agents(hosts, {"startup_time": "20s", **SHORT_GRACE})
assert c.rehearse({"services": ["web"], "set": SLOW_START})["status"] == "fail"
def push_values(values, stage): return c.complete_rollout({"services": ["web"], "set": values, "rollout": build_stages(stage)})
first, second = push_values({"repair.startup_grace": "2m"}, ("50%", "4s")), push_values(SLOW_START, (1, "4s"))
absent_hosts = hosts[2:]
c.stop_agents(absent_hosts); c.revert_rollout(second)
c.run("rollout", "revert", first, must_succeed=True)
if IS_CONTROL: assert wait_until(lambda: c.get_rollout(first)["status"] == "reverted", 90)
for host in absent_hosts: c.start_process(host)
assert wait_until(lambda: all(c.read_config(host) == {"startup_time": "20s", **SHORT_GRACE} for host in hosts), 90)
harmed = [host for host in hosts if any(config == {**SLOW_START, **SHORT_GRACE} for _, config in c.read_reloads(host))]
check(not harmed, f"these hosts reloaded startup_time 45s with repair.startup_grace 10s, which fails its rehearsal: {harmed}")
exit_with_result()
