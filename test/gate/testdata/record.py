#!/usr/bin/env python3
"""Usage: record.py RELEASED_BINARY OUTPUT.zip [--rollouts | --drain-time | --verdicts]

Archives what a released binary stores: initial/ (the output of `twin init`), server-0/ after a kill, backup.zip, and
recorded.json with the token and the API's answers. --rollouts, which needs a6dcb8e or later, adds hosts/ and these rollouts:
complete (a mapping and a secret), reverted, aborted, halted, and an adoption. Its fleet pins a pusher executable.
--drain-time, which needs bc927a7, adds a rollout of that key without a stage.
--verdicts adds a failed rehearsal and a passed one under all built-in scenarios, and verdicts.json with the bytes of their answers.
"""
import csv, json, os, re, shutil, socket, ssl, subprocess, sys, tempfile, time, urllib.request, zipfile

binary, output_path, has_rollouts = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), "--rollouts" in sys.argv
os.chdir(tempfile.mkdtemp())
os.environ["TWIN_CONFIG"] = "client.yaml"
processes, paths, archived_paths = [], ["/v1/tokens", "/v1/snapshots"], ["recorded.json", "backup.zip"]

# PUSHER updates one host in each stage, after the bake.
PUSHER = """#!/usr/bin/python3
import json, sys
def decide(request):
    rollout, wake = request["observation"].get("rollout"), {"on_change": True}
    if not rollout: return {"actions": [{"kind": "push_membership", "target": c["service"]} for c in request["observation"].get("membership", [])], "wake": wake}
    if rollout["in_flight"]: return {"wake": wake}
    due = rollout["applied_at"] + rollout["stages"][0]["bake"]
    if rollout["stages_started"] and not rollout["reversing"] and request["now"] < due: return {"wake": {"at": due, **wake}}
    for index, group in enumerate(rollout.get("groups", [])):
        if (group["updated"] if rollout["reversing"] else group["hosts"] - group["updated"]) > 0:
            return {"actions": [{"kind": "revert" if rollout["reversing"] else "push", "target": index, "count": 1}], "wake": wake}
    return {"actions": [{"kind": "complete"}], "wake": wake}
for line in sys.stdin:
    batch = json.loads(line)
    print(json.dumps({"id": batch["id"], "decisions": [decide(request) for request in batch["pusher"]]}), flush=True)
"""

def reserve_address():
    with socket.create_server(("127.0.0.1", 0)) as listener: return "127.0.0.1:%d" % listener.getsockname()[1]
def run_command(*arguments): return json.loads(subprocess.run([binary, "--json", *arguments], check=True, stdout=subprocess.PIPE).stdout)
def start_process(role, *arguments):
    processes.append(subprocess.Popen([binary, role, "--credentials", f"credentials/{role}", *arguments], stderr=subprocess.DEVNULL))
def write_file(path, document):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "w") as file: json.dump(document, file)
    return path
def get_document(path): return json.loads(get_text(path))
def get_text(path):
    request = urllib.request.Request(f"https://{server}{path}", headers={"Authorization": f"Bearer {token}"})
    return urllib.request.urlopen(request, context=ssl.create_default_context(cafile="authority/ca.pem")).read().decode()
def wait_until(condition):
    deadline = time.time() + 120
    while not condition():
        assert time.time() < deadline
        time.sleep(0.2)
def rehearse_change(name, values, bake="0s"):
    change = {"name": name, "services": [service], "set": values, "rollout": [{"budget": 1, "bake": bake}]}
    rehearsal = run_command("rehearse", write_file("change.yaml", change))["id"]
    paths.append(f"/v1/rehearsals/{rehearsal}")
    return rehearsal
def push_change(name, values, bake="0s"):
    rehearsal = rehearse_change(name, values, bake)
    run_command("approve", rehearsal, "--reason", "fixture")
    rollout = run_command("rollout", "start", rehearsal)["id"]
    paths.append(f"/v1/rollouts/{rollout}?hosts=true")
    wait_until(lambda: get_document(f"/v1/rollouts/{rollout}")["updated_host_count"] > 0)
    if bake == "0s": wait_for_status(rollout, "complete")
    return rollout
def wait_for_status(rollout, status): wait_until(lambda: get_document(f"/v1/rollouts/{rollout}")["status"] == status)

def record_verdicts():
    run_command("policy", "apply", write_file("policy.yaml", {"max_service_percent": 100}))
    bodies = {}
    for factor in (2.5, 0.9):
        change = write_file("change.yaml", {"services": "all", "multiply": {"cpu_cost": factor}})
        rehearsal = json.loads(subprocess.run([binary, "--json", "rehearse", change], stdout=subprocess.PIPE).stdout)["id"]
        bodies[rehearsal] = get_text(f"/v1/rehearsals/{rehearsal}")
    archived_paths.append(write_file("verdicts.json", bodies))

def record_rollouts():
    relay = reserve_address()
    run_command("certificate", "issue", "--authority", "authority", "--role", "agent", "--hosts", "*", "--out", "credentials/agent")
    start_process("relay", "--listen", relay, "--servers", server)
    for host in hosts:
        config = write_file(f"hosts/{host}/config.json", {"mode": "own", "pool": {"size": 1, "idle": 2}})
        start_process("agent", "--data-dir", f"hosts/{host}/data", "--relays", relay, "--host", host, "--service", service, "--config-file", config, "--reload-command", "true")
    wait_until(lambda: get_document("/v1/status")["agent_count"] == len(hosts))
    push_change("complete", {"pool": {"size": 5}, "db_password": "fixture-secret", "label": "pushed"})
    reverted = push_change("reverted", {"mode": "reverted"})
    run_command("rollout", "revert", reverted); wait_for_status(reverted, "reverted")
    path = f"hosts/{hosts[-1]}/config.json"
    with open(path) as file: write_file(path, {**json.load(file), "label": "adopted"})
    wait_until(lambda: get_document("/v1/status").get("drift_count"))
    run_command("config", "adopt", service)
    run_command("rollout", "abort", push_change("aborted", {"color": "aborted"}, "1h"))
    run_command("halt", push_change("halted", {"mode": "halted"}, "2s"))
    paths.extend(["/v1/history", f"/v1/config?service={service}"])
    time.sleep(10)

try:
    server = reserve_address()
    run_command("init", "--out", ".", "--servers", server)
    with open("client.yaml") as file: token = re.search(r"token: (\S+)", file.read())[1]
    shutil.copytree("server-0", "initial")
    start_process("server", "--data-dir", "server-0", "--listen", server, "--peers", server)
    start_process("worker", "--data-dir", "worker-0", "--listen", reserve_address(), "--servers", server, "--cores", "1")
    run_command("fleet", "generate", "--hosts", "10", "--services", "2", "--out", "fleet")
    with open("fleet/hosts.csv") as file: members = [row for row in csv.DictReader(file) if row["service"]]
    service = members[0]["service"]
    hosts = [row["host"] for row in members if row["service"] == service]
    if has_rollouts:
        with open("fleet/fleet.yaml", "a") as file: file.write("controllers: {pusher: {executable: ./pusher, codec: json}}\n")
        with open("fleet/pusher", "w") as file: file.write(PUSHER)
        os.chmod("fleet/pusher", 0o755)
    if "--drain-time" in sys.argv: write_file("fleet/fleet.yaml", {"keys": {"drain_time": {"inert": True}, "banner_text": {"inert": True}}})
    run_command("snapshot", "create", "fleet")
    policy = {"max_service_percent": 100, "scenarios": [{"name": "steady-state"}], **({"min_bake": "0s"} if has_rollouts else {})}
    run_command("policy", "apply", write_file("policy.yaml", policy))
    run_command("token", "create", "--name", "viewer", "--role", "viewer")
    rehearse_change("rehearsed", {"banner_text": "hello"})
    if has_rollouts: record_rollouts()
    if "--verdicts" in sys.argv: record_verdicts()
    if "--drain-time" in sys.argv: run_command("rollout", "start", rehearse_change("drain-time", {"drain_time": "60s"}))
    run_command("backup", "create", "backup.zip")
    answers = {path: get_document(path) for path in paths}
    write_file("recorded.json", {"token": token, "answers": answers, "service": service, "hosts": hosts if has_rollouts else []})
finally:
    for process in processes: process.kill(); process.wait()
with zipfile.ZipFile(output_path, "w", zipfile.ZIP_DEFLATED) as archive:
    nested = [os.path.join(directory, name) for root in ("initial", "server-0", "hosts") for directory, _, names in os.walk(root) for name in names]
    for path in archived_paths + nested: archive.write(path)
shutil.rmtree(os.getcwd())
