"""A completed accept gives up the reference, also if a caller had an earlier push."""
from verdict_cluster_fleet import *
def rehearse_on_cluster(change): return json.loads(cluster.run("rehearse", write_document(change), "--json").stdout)
def list_violations(report): return [violation for verdict in report["verdicts"] for violation in verdict["violations"]]
def complete_with_accept(change):
    violations = list_violations(rehearse_on_cluster(change))
    assert violations, "the change must fail without an accept"
    report = rehearse_on_cluster({**change, "accept": [{"service": v["service"], "check": v["check"], "up_to": 1} for v in violations]})
    cluster.run("approve", report["id"], "--reason", "known harm", must_succeed=True)
    status, rollout = cluster.call("POST", "/v1/rollouts", {"rehearsal": report["id"]})
    assert status < 300 and cluster.wait_rollout(rollout["id"])["status"] == "complete", rollout
def check_step(settings):
    report = rehearse_on_cluster({"services": ["web"], "set": settings})
    check(report["status"] == "pass", f"{settings} after the accept: {summarize_report(report)[:90]} "
          + str([(v["check"], v["control"], v["candidate"]) for v in list_violations(report)]))
cluster = start_cluster(write_fleet("fleet", list_hosts("web", 24, 0.55) + list_hosts("app", 6, 0.1), [("app", "web", 1, "soft")], end_time=get_current_minute()))
surge = {"name": "surge", "faults": [{"kind": "traffic_surge", "factor": 1.45, "at": "1h", "duration": "2h"}]}
cluster.run("policy", "apply", write_document({"min_bake": "1s", "scenarios": [{"name": "steady-state"}, surge]}), must_succeed=True)
if not IS_CONTROL: cluster.complete_rollout({"services": ["app"], "set": {"call_factor": 1.05}})
cost = 1.2075 if IS_CONTROL else 1.15  # Both give web the same utilization.
complete_with_accept({"services": ["web"], "set": {"cpu_cost": cost}, "rollout": FAST_STAGES})
check_step({"cpu_cost": round(cost + 0.0002, 4)})
exit_with_result()
