"""A platform key and a service's key do harm only together. A release of unconnected services must not clear that."""
from verdict_fleet import *

others = [f"app{index}" for index in range(5)]
autoscaler = {"autoscaler.enabled": True, "autoscaler.min_hosts": 9, "autoscaler.max_hosts": 18, "autoscaler.target_cpu": 0.7}
fleet = write_fleet("fleet", list_hosts("db", 9, 0.1) + [host for name in others for host in list_hosts(name, 3, 0.05)],
                    config={"services": {"db": autoscaler}}, spare_count=60)
harmful = [{"services": "all", "set": {"platform.provision_time": "3h"}}, {"services": ["db"], "multiply": {"cpu_cost": 1.5}}]
harmless = {"services": others, "set": {"image": "v2", "restart_waits_for_ready": True}}
alone = rehearse(fleet, {"edits": harmful})
assert alone["status"] == "fail", summarize_report(alone)
print("both edits alone:", [(v["service"], v["check"], v["control"], v["candidate"]) for verdict in alone["verdicts"] for v in verdict["violations"]])
report = rehearse(fleet, {"edits": harmful + ([] if IS_CONTROL else [harmless])})
check(not passes_without_approval(report), f"with the other edits: {summarize_report(report)[:200]}")
exit_with_result()
