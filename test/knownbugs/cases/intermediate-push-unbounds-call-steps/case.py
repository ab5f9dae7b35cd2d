"""front -> api -> db. A push relieves db through api; front's small steps must still stop where one change would."""
from verdict_cluster_fleet import *

fleet = write_fleet("fleet", list_hosts("db", 12, 0.495 if IS_CONTROL else 0.55) + list_hosts("api", 6, 0.05) + list_hosts("front", 6, 0.05),
                    [("front", "api", 1, "soft"), ("api", "db", 1, "soft")], end_time=get_current_minute())
cluster = start_cluster(fleet)
scenarios = [{"name": "steady-state"}, {"name": "surge", "faults": [{"kind": "traffic_surge", "factor": 1.93, "at": "1h", "duration": "10m"}]}]
cluster.run("policy", "apply", write_document({"min_bake": "1s", "scenarios": scenarios}), must_succeed=True)
def build_change(service, **settings): return {"services": [service], "set": settings, "rollout": [{"budget": 1, "bake": "1s"}, {"budget": "50%", "bake": "1s"}]}
# In the control, the recording already has the lower load.
if not IS_CONTROL: cluster.complete_rollout(build_change("api", call_factor=0.9))
whole = cluster.rehearse(build_change("front", call_factor=1.20))
assert not passes_without_approval(whole), summarize_report(whole)
print("1.20 as one change:", summarize_report(whole)[:330], [(v["service"], v["check"], v["control"], v["candidate"]) for verdict in whole["verdicts"] for v in verdict["violations"]])
factor = 1
while factor < 1.19:
    change = build_change("front", call_factor=round(factor + 0.02, 2))
    if not passes_without_approval(cluster.rehearse(change)): break
    cluster.complete_rollout(change)
    factor = change["set"]["call_factor"]
check(factor < 1.19, f"steps without an approval reached a call_factor of {factor}; as one change, 1.20 does not pass without one")
exit_with_result()
