"""The mapping `level` has flat names, of which one was pushed. A change replaces it with one level for their prefix."""
from rollout_fleet import *
cluster = RolloutCluster(); hosts = cluster.add_hosts("web", 2)
cluster.fleet_config = build_fleet_config(["level", "level.org", "level.com", "level.org.hibernate"])
cluster.store_recording(); cluster.start_agents(hosts, {"level": {"org.hibernate": "WARN", "org.spring": "INFO"}})
cluster.complete_change(build_change({"level.org.hibernate": "DEBUG"}))
name = "com" if IS_CONTROL else "org"
final = cluster.wait_rollout(cluster.start_change(build_change({f"level.{name}": "ERROR"}, unset=["level"])), 20)
actual = cluster.list_values(hosts, "level")
check(final["status"] == "complete" and actual == [{name: "ERROR"}] * 2,
      f"{summarize_rollout(final)}; files {actual}; reload counts {[len(cluster.read_reloads(host)) for host in hosts]}")
exit_with_result()
