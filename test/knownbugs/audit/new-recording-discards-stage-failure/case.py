"""A stage fails on one recording while the next one is stored. It must still pass on two recordings before it starts."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100})
hosts = c.add_hosts("web", 8)
def store_recording(grace):
    c.fleet_config = {"defaults": {**STARTUP_DEFAULTS, "repair.startup_grace": grace}}
    c.cpu += 0.01
    c.store_recording()
def list_statuses(): return [r["status"] for r in reversed(c.call("GET", "/v1/rehearsals?submitter=the%20gate")[1]["rehearsals"])]
store_recording("2m"); c.start_agents(hosts, {"local": "keep"})
rollout = c.start_rollout({"services": ["web"], "set": SLOW_START, "rollout": build_stages((1, "5s"), ("100%", "1s"))})
assert wait_until(lambda: c.get_rollout(rollout)["updated_host_count"] == 1)
c.stop_process("worker-0")  # The rehearsal of stage 1 lasts until the worker returns.
store_recording("10s")
assert wait_until(lambda: len(list_statuses()) == 2)
if not IS_CONTROL: store_recording("2m")
c.start_process("worker-0")
assert wait_until(lambda: list_statuses()[1] == "fail"), list_statuses()
if IS_CONTROL: time.sleep(2); store_recording("2m")
assert wait_until(lambda: list_statuses()[2:3] == ["pass"]), list_statuses()
time.sleep(6)
final = c.get_rollout(rollout)
check(final["stage_count"] == 1, f"the rehearsals of stage 1 are {list_statuses()[1:]}; the rollout is {summarize_rollout(final)}")
exit_with_result()
