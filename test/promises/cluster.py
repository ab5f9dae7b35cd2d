"""Runs the processes on one loopback address, and records each request and command."""
import http.client
import itertools
import json
import os
import random
import re
import signal
import socket
import ssl
import subprocess
import threading
import time

import fleet
from network import Network

SERVER_COUNT, WORKER_COUNT, RELAY_COUNT = 5, 3, 2
# The status 0 stands for a transport error.
INDEFINITE_STATUSES = (0, 503)
FINAL_ROLLOUT_STATUSES = ("complete", "reverted", "aborted")


def wait_until(predicate, timeout, interval=0.3):
    deadline = time.time() + timeout
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(interval)
    return result


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


def write_text(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path + ".new", "w") as file:
        file.write(text)
    os.replace(path + ".new", path)
    return path


class Cluster:
    def __init__(self, binary_directory, directory):
        self.directory, self.binary_directory = directory, binary_directory
        self.ip = "127.83.%d.%d" % (random.SystemRandom().randrange(1, 255), random.SystemRandom().randrange(1, 255))
        self.ports, self.numbers = itertools.count(20000), itertools.count(1)
        self.processes, self.commands, self.tokens = {}, {}, {}
        # A process listens on its address, and the others reach it through its route.
        self.addresses, self.routes, self.network = {}, {}, Network(self.processes)
        self.record_file, self.lock = open(f"{directory}/record.jsonl", "w", buffering=1), threading.Lock()
        self.load_stopped, self.reserved_names = threading.Event(), set()
        self.environment = {"PATH": f"{binary_directory}:{os.environ['PATH']}", "HOME": directory, "TMPDIR": directory, "GOMAXPROCS": "2",
                            "TWIN_CONFIG": f"{directory}/files/client.yaml", "KUBECONFIG": os.devnull}

    def write_record(self, kind, **fields):
        line = json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n"
        with self.lock:
            self.record_file.write(line)

    def allocate_address(self):
        for port in self.ports:
            with socket.socket() as probe:
                if probe.connect_ex((self.ip, port)) != 0:
                    return f"{self.ip}:{port}"

    def create_route(self, name):
        self.addresses[name] = self.allocate_address()
        self.routes[name] = self.network.start_proxy(self.allocate_address(), {name: self.addresses[name]})

    def format_routes(self, role):
        return ",".join(self.routes[name] for name in self.list_names(role))

    def list_names(self, role):
        return [f"{role}-{index}" for index in range({"server": SERVER_COUNT, "worker": WORKER_COUNT, "relay": RELAY_COUNT}[role])]

    def start_process(self, name, *arguments, **environment):
        """Without arguments, it repeats the last command of name."""
        arguments, environment = self.commands[name] = (arguments, environment) if arguments else self.commands[name]
        with open(f"{self.directory}/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(arguments, cwd=self.directory, env={**self.environment, **environment},
                                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes[name]
        if process.poll() is not None:
            self.write_record("exit", name=name, exit_code=process.returncode, log=read_text(f"{self.directory}/{name}.log")[-2000:])
        process.send_signal(signal_number)
        process.wait()

    def kill_processes(self):
        self.start_process = lambda *_, **__: None
        for process in list(self.processes.values()):
            process.kill()
            process.wait()

    def reserve_processes(self, names):
        with self.lock:
            are_free = self.reserved_names.isdisjoint(names)
            if are_free:
                self.reserved_names.update(names)
            return are_free

    def run_command(self, *arguments, actor=None, cwd=None, timeout=60, is_required=False, stdin=""):
        start, environment = time.time(), {**self.environment, **({"TWIN_TOKEN": self.tokens[actor]} if actor else {})}
        try:
            result = subprocess.run(arguments, cwd=cwd or self.directory, env=environment, input=stdin, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "", f"no exit after {timeout} s")
        if not is_required:
            self.write_record("command", start=start, actor=actor, arguments=arguments, exit_code=result.returncode,
                              stdout=result.stdout[-200000:], stderr=result.stderr[-2000:])
        elif result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def send_request(self, actor, method, path, body=None, key=None, timeout=8, server=None):
        start, server = time.time(), server or random.choice(self.list_names("server"))
        connection = http.client.HTTPSConnection(self.addresses[server], context=self.tls, timeout=timeout)
        headers = {"Authorization": f"Bearer {self.tokens[actor]}", **({"Idempotency-Key": key} if key else {})}
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            status, reply = response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            status, reply = 0, {"transport_error": repr(error)}
        connection.close()
        self.write_record("request", start=start, actor=actor, method=method, path=path, body=body, key=key, server=server, status=status, reply=reply)
        return status, reply

    def send_until_answered(self, actor, method, path, body=None):
        """Repeats a request under one Idempotency-Key. Some first attempts time out early, and some first answers count as lost."""
        key = None if method == "GET" else f"key-{next(self.numbers)}"
        if key and random.random() < 0.3:
            self.send_request(actor, method, path, body, key, timeout=random.choice([0.01, 0.03, 0.1, 8]))
        for _ in range(200):
            status, reply = self.send_request(actor, method, path, body, key, timeout=20 if key else 5)
            if status not in INDEFINITE_STATUSES:
                break
            time.sleep(random.uniform(0.05, 0.5))
        return status, reply

    def read_document(self, path, actor="admin"):
        return self.send_until_answered(actor, "GET", path)[1]

    def is_ledger_recovered(self):
        statuses = (self.send_request("admin", "GET", "/v1/status", timeout=2, server=name)[1] for name in self.list_names("server"))
        return all(status.get("leader") and all(replica["state"] in ("leader", "follower") and not replica.get("waiting_for")
                                                for replica in status["replicas"]) for status in statuses)

    def start_nodes(self):
        for name in self.list_names("server") + self.list_names("worker") + self.list_names("relay"):
            self.create_route(name)
        self.run_command("twin", "init", "--out", "files", "--servers", self.format_routes("server"), is_required=True)
        self.tokens["admin"] = re.search(r"^token: *(\S+)", read_text(self.environment["TWIN_CONFIG"]), re.M)[1]
        self.tls = ssl.create_default_context(cafile=f"{self.directory}/files/authority/ca.pem")
        for role, peers_flag, flags in [("server", "--peers", ["--queue-capacity", "96", "--audit-interval", "3s"]),
                                        ("worker", "--servers", ["--cores", "1"]), ("relay", "--servers", [])]:
            for name in self.list_names(role):
                data_flags = [] if role == "relay" else ["--data-dir", self.get_data_directory(name)]
                self.start_process(name, "twin", role, "--listen", self.addresses[name], "--advertise", self.routes[name],
                                   peers_flag, self.format_routes("server"), "--credentials", f"files/credentials/{role}", *data_flags, *flags)
        if not wait_until(self.is_ledger_recovered, 60):
            raise RuntimeError("the servers have no leader after 60 s")

    def start_agents(self):
        # A constant cpu.stat keeps the machine's other load out of the stages' CPU check.
        cgroup = os.path.dirname(write_text(f"{self.directory}/cgroup/cpu.stat", "usage_usec 1000\n"))
        check_file = f'! grep -q {fleet.BAD_PREFIX} "$TWIN_HOST_CONFIG"'
        for host, member in fleet.HOSTS.items():
            path = write_text(self.get_config_path(host), json.dumps(fleet.create_image_config(host)))
            self.run_command("twin", "certificate", "issue", "--authority", "files/authority", "--role", "agent", "--hosts", host,
                             "--services", member["service"], "--out", f"credentials/{host}", is_required=True)
            self.start_process(host, "twin", "agent", "--credentials", f"credentials/{host}", "--data-dir", self.get_data_directory(host),
                               "--relays", self.format_routes("relay"), "--service", member["service"], "--config-file", path,
                               "--cgroup", cgroup, "--health-interval", "2s", "--health-command", check_file,
                               "--reload-command", f'cp "$TWIN_HOST_CONFIG" "$TWIN_HOST_CONFIG.loaded"; {check_file}')

    def get_data_directory(self, name):
        return f"{self.directory}/files/{name}"

    def get_config_path(self, host):
        return f"{self.directory}/hosts/{host}/config.json"

    def replace_config(self, host, text, cause):
        self.write_record("external_write", host=host, text=text, cause=cause)
        write_text(self.get_config_path(host), text)
        write_text(self.get_config_path(host) + ".loaded", text)

    def record_agent_events(self, host):
        path = f"{self.get_data_directory(host)}/events.jsonl"
        if os.path.exists(path):
            self.write_record("agent_events", events=[json.loads(line) for line in read_text(path).splitlines(True) if line.endswith("\n")])

    def watch_files(self):
        """Records each version of a file, which was written between its start and its time, and the stalls of this process."""
        texts, previous_start = {}, time.time()
        while True:
            start = time.time()
            for host in fleet.HOSTS:
                try:
                    text = read_text(self.get_config_path(host))
                except OSError as error:
                    text = repr(error)
                if texts.get(host) != text:
                    texts[host] = text
                    self.write_record("file", host=host, text=text, start=previous_start)
            if start - previous_start > 0.7:
                self.write_record("stall", start=previous_start)
            if start // 5 != previous_start // 5:
                self.write_record("load", load_average=os.getloadavg()[0])
            previous_start = start
            time.sleep(0.05)
