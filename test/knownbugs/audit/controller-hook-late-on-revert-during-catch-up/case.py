"""A completed rollout is reverted while a reimaged host catches up. The controller agent must get the old value when the revert begins."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 4)
c.fleet_config = {"keys": {"mode": {"inert": True}}, "defaults": {"mode": "old"}}
c.store_recording(); c.start_agent("web-controllers", "web", "--controller", config={"mode": "old"}); c.start_agents(hosts, {"mode": "old"})
rollout = c.complete_rollout({"services": ["web"], "set": {"mode": "new"}, "rollout": build_stages((1, "7s"))})
assert wait_until(lambda: c.read_config("web-controllers")["mode"] == "new")
time.sleep(1)
if not IS_CONTROL:
    c.reimage_host(hosts[0], {"mode": "old"})
    assert wait_until(lambda: c.read_config(hosts[0])["mode"] == "new")
c.run("rollout", "revert", rollout, must_succeed=True)
reverted_at = time.time()
assert wait_until(lambda: c.read_config("web-controllers")["mode"] == "old", 95)
delay = time.time() - reverted_at
check(delay < 8, f"the controller's file was restored {delay:.1f} s after the revert began; the hosts then had {c.list_values(hosts, 'mode')}")
exit_with_result()
