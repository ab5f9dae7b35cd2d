#!/usr/bin/env python3
"""Usage: record_history.py OUTPUT.zip BINARY [NEXT_BINARY]

Records a push history with a released binary and real agents. The archive has:

  initial/, final/            a server's data directory after `twin init`, and after the history. Only final/ has the log.
  backup.zip                  a backup from the end of the history
  restored/, restored-final/  that backup after `twin backup restore`, and after the cluster has continued from it
  recorded.json               the token, the rollouts' IDs by change name, and the hosts' files, status and config at the backup

NEXT_BINARY takes over before the backup, and so adds the upgrade of the ledger to the log.
"""
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from typing import Any, Callable

Document = dict[str, Any]

WEB_HOSTS = [f"web-{index}" for index in range(6)]
API_HOSTS = [f"api-{index}" for index in range(3)]
CONTROLLER = "web-controllers"
IMAGE: Document = {"mode": "old", "size": 16, "pool": {"max": 10, "idle": 2}, "cache": {"ttl": 5}}
INERT_KEYS = ["mode", "size", "color", "label", "region_hint", "flag", "late", "pool.max", "pool.idle", "cache", "cache.ttl"]
REPAIR_CONTROLLER = """#!/usr/bin/python3
import json, sys
for line in sys.stdin:
    batch = json.loads(line)
    print(json.dumps({"id": batch["id"], "decisions": [{"wake": {"on_change": True}} for _ in batch["repair"]]}), flush=True)
"""


def reserve_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def write_file(path: str, text: str) -> str:
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path + ".new", "w") as file:
        file.write(text)
    os.replace(path + ".new", path)
    return path


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.time() + 120
    while not condition():
        assert time.time() < deadline, "the condition is still false after 120 s"
        time.sleep(0.2)


class Cluster:
    def __init__(self, binary: str) -> None:
        self.binary, self.server, self.relay = binary, reserve_address(), reserve_address()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.rollouts: dict[str, str] = {}
        self.services = {host: host.split("-")[0] for host in [*WEB_HOSTS, *API_HOSTS, CONTROLLER]}
        self.run_command("init", "--out", ".", "--servers", self.server)
        self.run_command("certificate", "issue", "--authority", "authority", "--role", "agent", "--hosts", "*", "--out", "credentials/agent")
        with open("client.yaml") as file:
            self.token = re.findall(r"token: (\S+)", file.read())[0]
        write_file("cgroup/cpu.stat", "usage_usec 0\n")

    def run_command(self, *arguments: str) -> Document:
        print(*arguments, flush=True)
        result = subprocess.run([self.binary, "--json", *arguments], stdout=subprocess.PIPE)
        assert result.returncode == 0, result.stdout[:2000]
        return json.loads(result.stdout)

    def get_document(self, path: str) -> Document:
        request = urllib.request.Request(f"https://{self.server}{path}", headers={"Authorization": f"Bearer {self.token}"})
        return json.load(urllib.request.urlopen(request, context=ssl.create_default_context(cafile="authority/ca.pem")))

    def start_process(self, name: str, role: str, *arguments: str) -> None:
        command = [self.binary, role, "--credentials", f"credentials/{role}", *arguments]
        self.processes[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def stop_processes(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def start_cluster(self, hosts: list[str]) -> None:
        self.start_process("server", "server", "--data-dir", "server-0", "--listen", self.server, "--peers", self.server)
        self.start_process("worker", "worker", "--data-dir", "worker-0", "--listen", reserve_address(), "--servers", self.server, "--cores", "1")
        self.start_process("relay", "relay", "--listen", self.relay, "--servers", self.server)
        self.run_command("policy", "show")
        self.start_agents(*hosts)

    def start_agents(self, *hosts: str) -> None:
        for host in hosts:
            directory = f"hosts/{host}"
            if not os.path.exists(directory):
                write_file(f"{directory}/config.json", json.dumps({} if host == CONTROLLER else IMAGE))
            self.start_process(
                host, "agent", "--data-dir", f"{directory}/data", "--relays", self.relay, "--host", host, "--service", self.services[host],
                "--config-file", f"{directory}/config.json", "--reload-command", "true", "--cgroup", "cgroup", "--health-interval", "300ms",
                "--health-command", f"! grep -qf {directory}/harmful {directory}/config.json", *["--controller"] * (host == CONTROLLER),
            )
        self.wait_for_agents()

    def stop_agents(self, *hosts: str) -> None:
        self.stop_processes(*hosts)
        self.wait_for_agents()

    def list_running_agents(self) -> list[str]:
        return [name for name in self.processes if name in self.services]

    def wait_for_agents(self) -> None:
        host_count = len(set(self.list_running_agents()) - {CONTROLLER})
        wait_until(lambda: self.get_document("/v1/status")["agent_count"] - host_count in (0, CONTROLLER in self.processes))
        time.sleep(2)

    def read_config(self, host: str) -> Document:
        with open(f"hosts/{host}/config.json") as file:
            return json.load(file)

    def edit_config(self, host: str, **values: object) -> None:
        write_file(f"hosts/{host}/config.json", json.dumps(self.read_config(host) | values))
        wait_until(lambda: host in [drift["host"] for drift in self.get_document("/v1/config").get("drift") or []])

    def store_recording(self, **defaults: object) -> str:
        end, hosts = int(time.time()), WEB_HOSTS + API_HOSTS
        rows = [f"{host},{self.services[host]},zone-{'ab'[index % 2]}\n" for index, host in enumerate(hosts)]
        write_file("fleet/hosts.csv", "".join(["host,service,zone\n", *rows, *(f"spare-{index},,zone-{'ab'[index % 2]}\n" for index in range(8))]))
        samples = [f"{at},{host},0.3\n" for host in hosts for at in range(end - 21600, end + 1, 60)]
        write_file("fleet/telemetry.csv", "".join(["timestamp,host,cpu\n", *samples]))
        write_file("fleet/fleet.yaml", json.dumps({"keys": {key: {"inert": True} for key in INERT_KEYS}, "defaults": defaults}))
        return self.run_command("snapshot", "create", "fleet")["id"]

    def apply_policy(self, *scenarios: Document) -> None:
        policy = {"max_service_percent": 100, "min_bake": "0s", "scenarios": [{"name": "steady-state"}, *scenarios]}
        self.run_command("policy", "apply", write_file("policy.yaml", json.dumps(policy)))

    def start_rollout(self, name: str, budget: object = "100%", bake: str = "1s", flags: tuple[str, ...] = (), **fields: object) -> None:
        change = {"name": name, "services": ["web"], "rollout": [{"budget": budget, "bake": bake}], **fields}
        rehearsal = self.run_command("rehearse", write_file("change.yaml", json.dumps(change)))["id"]
        self.run_command("approve", rehearsal, "--reason", "fixture")
        self.rollouts[name] = self.run_command("rollout", "start", rehearsal, *flags)["id"]
        wait_until(lambda: self.get_rollout(name)["updated_host_count"] > 0 or self.get_rollout(name)["status"] in ("complete", "reverted"))

    def get_rollout(self, name: str) -> Document:
        return self.get_document(f"/v1/rollouts/{self.rollouts[name]}")

    def wait_for_status(self, name: str, status: str) -> None:
        wait_until(lambda: self.get_rollout(name)["status"] == status)

    def complete_rollout(self, name: str, **fields: Any) -> None:
        self.start_rollout(name, **fields)
        self.wait_for_status(name, "complete")

    def revert_rollout(self, name: str) -> None:
        self.run_command("rollout", "revert", self.rollouts[name])
        self.wait_for_status(name, "reverted")


def record_ended_rollouts(cluster: Cluster) -> None:
    cluster.complete_rollout("complete", services=["web", "api"], set={"pool": {"max": 50}, "db_password": "fixture-secret", "label": "pushed"})
    cluster.complete_rollout("zone", zones=["zone-b"], set={"region_hint": "b", "pool.max": 60})
    cluster.complete_rollout("unset", unset=["cache"])
    cluster.complete_rollout("controller-setting", set={"autoscaler.max_hosts": 40})
    cluster.complete_rollout("fleet-wide", services="all", set={"flag": True})
    os.chmod(write_file("repair", REPAIR_CONTROLLER), 0o755)
    cluster.complete_rollout("controller-upgrade", services="all", controllers={"repair": {"executable": "./repair", "codec": "json"}})
    cluster.revert_rollout("controller-upgrade")
    # A recording that states a reverted value gives the committed config a correction, and the next one ends it.
    cluster.complete_rollout("reverted", services=["web", "api"], set={"size": 32})
    cluster.store_recording(size=32)
    cluster.revert_rollout("reverted")
    cluster.run_command("snapshot", "delete", cluster.store_recording(size=16))
    cluster.store_recording()
    write_file("hosts/api-0/harmful", "crashing\n")
    cluster.start_rollout("rolled-back", services=["api"], set={"mode": "crashing"})
    cluster.wait_for_status("rolled-back", "reverted")


def record_interventions(cluster: Cluster) -> None:
    cluster.edit_config("web-5", label="adopted-by-one")
    cluster.run_command("config", "adopt", "web")
    for host in API_HOSTS[:2]:
        cluster.edit_config(host, label="adopted-by-most")
    cluster.run_command("config", "adopt", "api")
    wait_until(lambda: not cluster.get_document("/v1/status").get("drift_count"))
    cluster.start_rollout("superseded", budget=2, bake="1h", set={"color": "superseded"})
    cluster.start_rollout("aborted", budget=1, bake="1h", flags=("--supersede",), set={"color": "aborted"})
    cluster.run_command("rollout", "abort", cluster.rollouts["aborted"])


def record_catch_ups(cluster: Cluster) -> None:
    cluster.stop_agents("web-1")
    shutil.rmtree("hosts/web-1")
    cluster.apply_policy({"name": "restart", "faults": [{"kind": "mass_restart", "services": "changed", "fraction": 0.2, "at": "30m"}]})
    cluster.start_agents("web-1")
    wait_until(lambda: {"flag", "region_hint", "autoscaler.max_hosts"} <= cluster.read_config("web-1").keys() and "cache" not in cluster.read_config("web-1"))
    cluster.services["web-new"] = "web"
    cluster.start_agents("web-new")
    wait_until(lambda: cluster.read_config("web-new").get("flag"))
    cluster.stop_agents("api-1", "api-2")
    cluster.complete_rollout("failed-catch-up", budget=1, bake="2s", services=["api"], set={"late": "failing"})
    for host in "api-1", "api-2":
        write_file(f"hosts/{host}/harmful", "failing\n")
    cluster.start_agents("api-1", "api-2")
    wait_until(lambda: any("late" in cluster.read_config(host) for host in ("api-1", "api-2")))
    time.sleep(25)


def record_unfinished_rollouts(cluster: Cluster) -> None:
    cluster.stop_agents("web-4")
    cluster.complete_rollout("missed", set={"pool.idle": 4})
    cluster.start_rollout("halted", budget=2, bake="1h", set={"mode": "halted"})
    cluster.run_command("halt", cluster.rollouts["halted"])
    cluster.start_rollout("reversing", budget=2, bake="5s", set={"late": "reversing"})
    wait_until(lambda: cluster.get_rollout("reversing")["updated_host_count"] > 2)
    cluster.run_command("rollout", "revert", cluster.rollouts["reversing"])
    cluster.run_command("halt", cluster.rollouts["reversing"])
    cluster.start_rollout("running", budget=1, bake="700h", set={"db_password": "rotated-secret"})
    cluster.edit_config("web-3", flag="edited")
    time.sleep(5)


def restart_cluster(cluster: Cluster, prepare: Callable[[], object]) -> None:
    hosts = cluster.list_running_agents()
    cluster.stop_processes("server")
    cluster.stop_processes(*cluster.processes)
    prepare()
    cluster.start_cluster(hosts)
    time.sleep(10)


def restore_backup(cluster: Cluster) -> None:
    os.rename("server-0", "final")
    cluster.run_command("backup", "restore", "backup.zip", "--data-dir", "server-0")
    shutil.copytree("server-0", "restored")


def record_history(cluster: Cluster, next_binaries: list[str]) -> None:
    shutil.copytree("server-0", "initial")
    write_file("hosts/web-2/config.json", json.dumps(IMAGE | {"pool": {"max": 12, "idle": 3}}))
    cluster.start_cluster(list(cluster.services))
    cluster.store_recording(size=16)
    cluster.apply_policy()
    cluster.run_command("token", "create", "--name", "viewer", "--role", "viewer")
    for record in record_ended_rollouts, record_interventions, record_catch_ups, record_unfinished_rollouts:
        record(cluster)
    for binary in next_binaries:
        restart_cluster(cluster, lambda: setattr(cluster, "binary", binary))
    cluster.run_command("backup", "create", "backup.zip")
    recorded = {
        "token": cluster.token, "rollouts": cluster.rollouts, "files": {host: cluster.read_config(host) for host in cluster.services},
        "status": cluster.get_document("/v1/status"), "config": cluster.get_document("/v1/config"),
    }
    write_file("recorded.json", json.dumps(recorded, indent=1))
    restart_cluster(cluster, lambda: restore_backup(cluster))
    cluster.revert_rollout("halted")
    cluster.run_command("rollout", "resume", "--all")
    cluster.run_command("rollout", "resume", cluster.rollouts["reversing"])
    cluster.wait_for_status("reversing", "reverted")
    cluster.stop_processes("server")
    os.rename("server-0", "restored-final")


def main() -> None:
    output_path, binary, *next_binaries = map(os.path.abspath, sys.argv[1:])
    os.chdir(tempfile.mkdtemp())
    os.environ["TWIN_CONFIG"] = "client.yaml"
    cluster = Cluster(binary)
    try:
        record_history(cluster, next_binaries)
    finally:
        cluster.stop_processes(*cluster.processes)
    stores = [f"{name}/ledger" for name in ("initial", "final", "restored", "restored-final")]
    with zipfile.ZipFile(output_path, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for path in ["recorded.json", "backup.zip", *(f"{store}/{name}" for store in stores for name in sorted(os.listdir(store)))]:
            archive.write(path)
    shutil.rmtree(os.getcwd())


main()
