"""The recording on which the baking stage of a rollout passed is deleted."""
from operator_cluster import *
from ledger_support import format_time
c = OperatorCluster(servers=1); c.require_only_restart_scenario(); c.generate_fleet(end=format_time(1800)); recording = c.create_snapshot()
c.generate_fleet(end=format_time(900), out="newer")
c.start_service_agents("catalog")
rollout = c.start_rollout({"services": ["catalog"], "set": {"banner_text": "x"}, "rollout": [{"budget": 1, "bake": "6s"}, {"budget": 1, "bake": "120s"}]})
if not IS_CONTROL: recording = c.create_snapshot("newer")
assert wait_until(lambda: len(c.get_rollout(rollout)["stages"]) > 1, 60)
path = "/v1/snapshots/" + c.get_rollout(rollout)["stages"][1]["snapshot"]
assert recording in c.call("GET", path)[1].values(), "stage 2 passed on another recording"
result = c.run("snapshot", "delete", recording)
assert c.get_rollout(rollout)["status"] == "running"
status = c.call("GET", path)[0]
check(result.returncode == 2 and status == 200, f"`twin snapshot delete` exits with {result.returncode}; GET of the running stage's snapshot answers {status}")
exit_with_result()
