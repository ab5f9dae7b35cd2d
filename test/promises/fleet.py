"""The live fleet: its hosts, teams and recordings."""
import json
import math
import os

HOST_COUNTS = {"web": 12, "api": 8, "db": 4, "idle": 2}
ZONES = ["zone-a", "zone-b"]
HOSTS = {f"{service}-{index:02}": {"service": service, "zone": ZONES[index % 2]}
         for service, count in HOST_COUNTS.items() for index in range(count)}
# The service idle gets one rollout, after which its recordings show errors. The service cart is a Deployment.
PUSHED_SERVICES = ["web", "api", "db"]
POD_COUNT = 8
TEAMS = {"shop": ["web", "cart"], "data": ["api", "db"]}
INERT_KEYS = ["alpha", "beta", "pool.max", "api_token"]
KEYS = INERT_KEYS + ["image", "threads"]
SECRET_PREFIX = "SECRETVALUE"
# The reload of a file with such a value fails.
BAD_PREFIX = "crashing"
# The default envelope overloads api in SURGE_SCENARIO, so its versions are fitted.
UTILIZATIONS = {"web": 0.3, "api": 0.6, "db": 0.25, "idle": 0.3, "cart": 0.3}
SURGE_SCENARIO = {"name": "surge", "faults": [{"kind": "traffic_surge", "services": "changed", "factor": 1.45, "at": "30m", "duration": "30m"}]}
SCENARIOS = [SURGE_SCENARIO] + [
    {"name": f"restart-{index}", "faults": [{"kind": "mass_restart", "services": "changed", "fraction": 0.2 + index / 20, "at": "30m"}]}
    for index in range(2)]
POD_SETTINGS = {
    "pod.workload_kind": "Deployment", "pod.namespace": "shop", "autoscaler.enabled": False, "startup_time": "15s", "drain_time": "30s",
    "reload": "restart", "restart_overlaps": True, "restart_on_exit": True, "restart_waits_for_ready": True, "repair.enabled": True,
    "repair.probe_period": "10s", "repair.probe_timeout": "1s", "repair.failure_threshold": 3, "repair.startup_grace": "0s"}


def create_image_config(host):
    return {"local": "keep", "alpha": "initial", "beta": f"own-{host}", "pool": {"max": "own"}, "image": "initial", "threads": 1000}


def write_fleet(directory, end, has_machines, errors_since):
    """Writes six hours up to end. From the time errors_since on, a fifth of the requests of idle fail."""
    members = {**HOSTS, **{f"cart-{index}": {"service": "cart", "zone": ZONES[index % 2]} for index in range(POD_COUNT)}}
    times = range(end - 6 * 3600, end + 1, 30)
    spares = [] if has_machines else [f"spare-{index},,{ZONES[index % 2]}" for index in range(16)]
    files = {
        "hosts.csv": ["host,service,zone"] + [f"{host},{member['service']},{member['zone']}" for host, member in members.items()] + spares,
        "calls.csv": ["caller,callee,share,kind", "web,api,0.5,hard", "api,db,0.8,hard"],
        "telemetry.csv": ["timestamp,host,cpu,memory"] + [
            f"{at},{host},{UTILIZATIONS[member['service']] + 0.01 * math.sin(at / 3000):.3f},0.4" for host, member in members.items() for at in times],
        "service_metrics.csv": ["timestamp,service,requests_per_second,latency_p50_ms,latency_p99_ms,error_rate"] + [
            f"{at},{service},1000,10,50,{0.2 if service == 'idle' and at >= errors_since else 0}" for service in UTILIZATIONS for at in times],
        "imported.yaml": [json.dumps({"services": {"cart": POD_SETTINGS}})],
        "fleet.yaml": [json.dumps({
            "keys": {**{key: {"inert": True} for key in INERT_KEYS}, "threads": {"effects": {"cpu_cost": "1.0 - (double(value) - 1000.0) / 1000000.0"}}},
            "services": {service: {"alpha": "initial", "threads": 1000, "startup_time": "20s", "autoscaler.enabled": False} for service in HOST_COUNTS}})],
    }
    if has_machines:
        files["machines.csv"] = ["machine,zone,capacity"] + [f"machine-{index},{ZONES[index % 2]},4" for index in range(14)]
    os.makedirs(directory, exist_ok=True)
    for name, lines in files.items():
        with open(f"{directory}/{name}", "w") as file:
            file.write("\n".join(lines) + "\n")
