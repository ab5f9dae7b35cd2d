"""A zone has its own pushed value, which one of its hosts still lacks. The operator adopts edits of both zones."""
from gate_fleet import *
c = GateCluster(policy={"max_service_percent": 100}); hosts = c.add_hosts("web", 9, zones=("zone-a", "zone-a", "zone-b"))
c.fleet_config = {"keys": {"database": {"inert": True}}}
c.store_recording(); c.start_agents(hosts, {"database": "own"})
zone_a, zone_b = ([host for host in hosts if c.members[host][1] == zone] for zone in ("zone-a", "zone-b"))
c.complete_rollout({"services": ["web"], "set": {"database": "a-1"}})
absent_hosts = zone_b[1:]
c.stop_agents(absent_hosts)
c.complete_rollout({"services": ["web"], "zones": ["zone-b"], "set": {"database": "b-1"}, "rollout": build_stages((3, "1s"), (1, "20s"))})
for host in absent_hosts: c.start_process(host)
edits = {**dict.fromkeys(zone_a, "a-2"), **({} if IS_CONTROL else {zone_b[0]: "b-2"})}
for host, value in edits.items(): c.stop_process(host, signal.SIGTERM); c.write_config(host, {"database": value}); c.start_process(host)
assert wait_until(lambda: c.get_status().get("drift_count") == len(edits), 30), c.get_status()
log(c.list_values(zone_b, "database")); c.run("config", "adopt", "web", must_succeed=True)
wait_until(lambda: "a-1" not in c.list_values(zone_b, "database"), 40)
check("a-2" not in c.list_values(zone_b, "database"), f"zone-b has {c.list_values(zone_b, 'database')}; drift count: {c.get_status().get('drift_count', 0)}")
exit_with_result()
