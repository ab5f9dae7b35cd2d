"""The only host fails requests because of a dependency, which recovers. Only then does the rollout of a costly version start."""
from workflow_fleet import *
import rollout_fleet  # Exits with 2 if the setup fails.
CPU_FACTOR, ERROR_RATE, QUERY_RANGE = float(os.environ.get("CPU_FACTOR", 1.33)), float(os.environ.get("ERROR_RATE", 0.9)), os.environ.get("QUERY_RANGE", "1m")
cluster = WorkflowCluster()
hosts = cluster.add_hosts("web", int(os.environ.get("HOST_COUNT", 1)))
cluster.fleet_config = {"defaults": FIXED_SIZE_DEFAULTS}
cluster.cpu_by_image["web:2"] = CPU_FACTOR * cluster.cpu
cluster.store_recording(); cluster.start_agents(hosts, {"image": "web:1"})
cluster.apply_policy(signals={**cluster.start_prometheus(), "error_rate": f"avg_over_time(error_rate[{QUERY_RANGE}])"}, min_bake="8s")
rehearsal = cluster.rehearse_file(build_image_change("web", "web:2"))
assert rehearsal["status"] == "pass", rehearsal["status"]
time.sleep(15)
if not IS_CONTROL: cluster.error_rate_by_image = {"web:1": ERROR_RATE}
time.sleep(20)
cluster.error_rate_by_image = {}
time.sleep(2)
rollout = json.loads(cluster.run("rollout", "start", rehearsal["id"], "--json", must_succeed=True).stdout)["id"]
wait_until(lambda: (document := cluster.get_rollout(rollout))["status"] in FINAL_ROLLOUT or "does not reverse" in document.get("waiting_for", ""), 150)
final = cluster.wait_rollout(rollout, 20)
images = cluster.list_values(hosts, "image")
check(final["status"] == "reverted" and set(images) == {"web:1"}, f"web:2 at {CPU_FACTOR} times the CPU ends as {summarize_rollout(final)}; the hosts have {images}")
exit_with_result()
