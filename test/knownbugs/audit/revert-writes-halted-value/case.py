"""Hosts missed a completed rollout, which is then halted. The revert of a later rollout must not give them the halted value."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 6)
c.fleet_config = {"keys": {key: {"inert": True} for key in ("mode", "banner")}, "defaults": {"mode": "old"}}
c.store_recording(); c.start_agents(hosts, {"mode": "old"})
time.sleep(2); absent_hosts = hosts[3:]; c.stop_agents(absent_hosts)
halted = c.complete_rollout({"services": ["web"], "set": {"mode": "harmful"}, "rollout": build_stages((1, "1s"))})
c.run("halt", halted, must_succeed=True)
for host in absent_hosts: c.start_process(host)
c.wait_for_agents(); time.sleep(6)
assert c.list_values(absent_hosts, "mode") == ["old"] * 3
later = c.start_rollout({"services": ["web"], "set": {"banner" if IS_CONTROL else "mode": "fix"}, "rollout": build_stages(("100%", "60s"))})
assert wait_until(lambda: c.get_rollout(later)["updated_host_count"] == 6)
c.revert_rollout(later); time.sleep(2)
assert c.get_rollout(halted)["halts"]
values = c.list_values(absent_hosts, "mode")
check("harmful" not in values, f"the halt of mode=harmful (budget 1) is in force; the hosts that never had that value have {values}")
exit_with_result()
