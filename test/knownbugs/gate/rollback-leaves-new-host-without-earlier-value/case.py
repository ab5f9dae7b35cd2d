"""Hosts join under a halt and get nothing. A fix of the halted key reaches them, and is rolled back."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100}); hosts = c.add_hosts("web", 4)
c.fleet_config = {"keys": {key: {"inert": True} for key in ("mode", "banner")}}
IMAGE = {"mode": "own", "banner": "own"}
c.store_recording(); c.start_agents(hosts, IMAGE)
pushes = [{"mode": "good", "banner": "first"}, {"mode": "bad"}] + ([] if IS_CONTROL else [{"banner": "second"}])
rollouts = [c.complete_rollout({"services": ["web"], "set": values}) for values in pushes]
c.run("halt", rollouts[1], must_succeed=True)
new_hosts = ["web-90", "web-91"]
c.start_agents(new_hosts, IMAGE, "web"); time.sleep(3)
fix = c.start_rollout({"services": ["web"], "set": {"mode": "fixed"}, "rollout": build_stages((1, "1s"), (2, "1s"), (3, "5m"))})
assert wait_until(lambda: set(c.list_values(new_hosts, "mode")) == {"fixed"}), summarize_rollout(c.get_rollout(fix))
c.run("rollout", "revert", fix, must_succeed=True)
assert wait_until(lambda: "fixed" not in c.list_values(new_hosts, "mode"), 70)
time.sleep(6)
configs = [c.read_config(host) for host in new_hosts]
check(all(config == IMAGE or config["mode"] == "good" for config in configs), f"after the rollback, the new hosts have {configs}")
exit_with_result()
