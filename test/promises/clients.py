"""The clients of the hosts' rollouts and of rehearsals. Each action is repeated by its own thread."""
import json
import signal
import time

import fleet
from cluster import FINAL_ROLLOUT_STATUSES, read_text, wait_until

# Each token's role and team.
ACTORS = {"on-call": ("operator", None), "approver": ("operator", None), "outsider": ("proposer", None), "rehearser": ("proposer", None),
          "webhook": ("admitter", None),
          **{f"{team}-{job}": ("proposer", team) for team in fleet.TEAMS for job in ("pipeline", "owner")}}
STAGE_PLANS = [[1, "50%"], [2, "100%"], ["50%"], [1, "25%"], [1, "100%"]]


def find_team(service):
    return next(team for team, services in fleet.TEAMS.items() if service in services)


class Clients:
    def __init__(self, cluster, has_machines):
        self.cluster, self.has_machines, self.errors_since = cluster, has_machines, float("inf")
        self.rehearsal_ids, self.requests, self.images, self.generated = [], [], [], None
        self.send, self.read = cluster.send_until_answered, cluster.read_document

    def prepare_cluster(self):
        self.apply_policy(None)
        for name, (role, team) in ACTORS.items():
            reply = self.cluster.send_request("admin", "POST", "/v1/tokens", {"name": name, "role": role, "teams": [team] if team else []})[1]
            self.cluster.tokens[name] = reply["token"]
        # This fleet is too old to be the newest recording. It has no agents, and only serves rehearsals.
        self.cluster.run_command("twin", "fleet", "generate", "--profile", "busy", "--hosts", "300", "--services", "24", "--calls", "70", "--out", "generated",
                                 "--end", "2026-01-05T12:00:00Z", *(["--machines", "28"] if self.has_machines else []), is_required=True)
        self.generated = json.loads(self.cluster.run_command("twin", "snapshot", "create", "generated", "--json", is_required=True).stdout)["id"]
        self.store_recording()

    def apply_policy(self, rng):
        """max_snapshot_age identifies the policy. Without rng, the limits are wide."""
        policy = {"max_snapshot_age": f"{7200 + next(self.cluster.numbers)}s", "min_bake": "1s", "scenarios": fleet.SCENARIOS[:2],
                  "max_stage_hosts": 100, "max_service_percent": 100, "max_active_hosts": 100,
                  "teams": {team: {"services": services} for team, services in fleet.TEAMS.items()}}
        if rng:
            policy.update(min_bake=rng.choice(["1s", "1s", "2s"]), scenarios=fleet.SCENARIOS[:rng.choice([2, 2, 3])],
                          max_stage_hosts=rng.choice([2, 4, 100, 100, 100]), max_service_percent=rng.choice([25, 50, 75, 100]),
                          max_active_hosts=rng.choice([5, 10, 100, 100, 100]))
        status, reply = self.send("admin", "PUT", "/v1/policy", policy)
        if status != 200:
            raise RuntimeError(f"the policy got status {status}: {reply}")

    def store_recording(self, _=None):
        fleet.write_fleet(f"{self.cluster.directory}/fleet", int(time.time()) // 30 * 30, self.has_machines, self.errors_since)
        self.cluster.run_command("twin", "snapshot", "create", "fleet", "--json")

    def rehearse(self, actor, request):
        status, reply = self.send(actor, "POST", "/v1/rehearsals", request)
        if status != 200:
            return {}
        self.rehearsal_ids.append(reply["id"])
        for _ in range(30):
            status, current = self.cluster.send_request(actor, "GET", f"/v1/rehearsals/{reply['id']}?wait=3s")
            if status == 200 and current["status"] not in ("queued", "running"):
                return current
            time.sleep(0.3)
        return {}

    def create_change(self, rng, services):
        """All values identify their change, except an image that is pushed again."""
        number = next(self.cluster.numbers)
        values = {"alpha": f"v{number}", "beta": f"v{number}", "pool.max": f"v{number}", "api_token": f"{fleet.SECRET_PREFIX}{number}",
                  "image": f"{fleet.BAD_PREFIX if rng.random() < 0.15 else 'v'}{number}", "threads": 1000 + number}
        keys = set(rng.choices(fleet.KEYS, [2, 2, 1, 1, 3, 1], k=rng.choice([1, 1, 2])))
        change = {"name": f"change-{number}", "services": services, "set": {key: values[key] for key in sorted(keys)}}
        earlier_images = [image for service, image in self.images if [service] == services]
        if "image" in keys and earlier_images and rng.random() < 0.3:
            change["set"] = {"image": rng.choice(earlier_images)}
        elif rng.random() < 0.08:
            change.update(set={}, unset=[rng.choice(["beta", "pool.max"])])
        if rng.random() < 0.15:
            change["zones"] = [rng.choice(fleet.ZONES)]
        if rng.random() < 0.15:
            change["accept"] = [{"service": services[0], "check": "cost", "up_to": 2}]
        change["rollout"] = [{"budget": budget, "bake": rng.choice(["1s", "1s", "3s"])} for budget in rng.choice(STAGE_PLANS)]
        return change

    def start_rollout(self, actor, rehearsal_id, approvers, **options):
        """After a refusal that asks for it, the approvers approve, and the start is repeated."""
        request = {"rehearsal": rehearsal_id, **options}
        status, reply = self.send(actor, "POST", "/v1/rollouts", request)
        if status in (403, 412) and "approv" in reply["error"]["message"]:
            for approver in approvers:
                self.send(approver, "POST", f"/v1/rehearsals/{rehearsal_id}/approve", {"reason": "load"})
            status, reply = self.send(actor, "POST", "/v1/rollouts", request)
        return reply.get("id") if status == 200 else None

    def wait_for_end(self, rollout_id, timeout, is_interruptible=True):
        def has_ended():
            reply = self.cluster.send_request("admin", "GET", f"/v1/rollouts/{rollout_id}?hosts=true", timeout=2)[1]
            return reply["status"] if reply.get("status") in FINAL_ROLLOUT_STATUSES else is_interruptible and self.cluster.load_stopped.is_set()
        return wait_until(has_ended, timeout, 1)

    def push_change(self, rng):
        services = sorted(set(rng.choices(fleet.PUSHED_SERVICES, [4, 3, 2], k=rng.choice([1, 1, 1, 2]))))
        submitter, change = f"{find_team(services[0])}-pipeline", self.create_change(rng, services)
        rehearsal = self.rehearse(submitter, {"change": change, **({"scenario_names": ["surge"]} if rng.random() < 0.04 else {})})
        if not rehearsal:
            return
        starter = submitter if rng.random() < 0.85 else rng.choice(["outsider", "shop-pipeline", "data-pipeline"])
        approvers = rng.choice([["approver"], [submitter, "shop-owner", "data-owner"], [submitter, "outsider", "shop-owner"]])
        rollout_id = self.start_rollout(starter, rehearsal["id"], approvers, **rng.choice([{}, {"queue": True}, {"queue": True}, {"supersede": True}]))
        if rollout_id and self.wait_for_end(rollout_id, rng.choice([3, 20, 40])) == "complete" and "image" in change["set"]:
            self.images += [(service, change["set"]["image"]) for service in services]

    def send_halt(self, scope):
        halt_id = f"halt-{next(self.cluster.numbers)}"
        self.cluster.run_command("twin", "halt", scope, "--id", halt_id, "--json", actor="outsider")
        return halt_id

    def resume_halts(self, actor, is_fleet_wide):
        for halt in self.read("/v1/halts").get("halts") or []:
            if halt["committed"] and is_fleet_wide != bool(halt.get("rollout")):
                self.send(actor, "POST", "/v1/rollouts/resume" if is_fleet_wide else f"/v1/rollouts/{halt['rollout']}/resume", {"halts": [halt["id"]]})

    def declare_incident(self, rng):
        service = rng.choice(fleet.PUSHED_SERVICES)
        team = find_team(service)
        rehearsal = self.rehearse("on-call", {"change": self.create_change(rng, [service]), "priority": "urgent"})
        halt_id = self.send_halt("--all")
        starter = rng.choice(["on-call", f"{team}-owner", f"{team}-owner", f"{team}-owner", "outsider", "shop-owner"])
        rollout_id = rehearsal and self.start_rollout(starter, rehearsal["id"], ["approver"], incident="load", halts=[halt_id],
                                                      **rng.choice([{"supersede": True}, {"supersede": True}, {"queue": True}]))
        if rollout_id:
            self.wait_for_end(rollout_id, rng.choice([2, 5, 9]))
            if rng.random() < 0.4:
                self.send_halt("--all")
                time.sleep(5)
        self.resume_halts("shop-owner", True)
        self.resume_halts("on-call", True)

    def intervene(self, rng):
        rollouts = [r for r in self.read("/v1/rollouts?limit=14")["rollouts"] if r["change_name"].startswith("change-")]
        actor = rng.choice(["on-call", "on-call", "on-call", "shop-owner", "data-owner", "outsider"])
        action = rng.choices(["halt", "abort", "revert", "resume"], [3, 1, 3, 6])[0]
        unfinished = [r for r in rollouts if r["status"] not in FINAL_ROLLOUT_STATUSES]
        if action == "resume":
            self.resume_halts(actor, False)
        elif action == "revert" and rollouts:
            target = rng.choice(rollouts)
            self.send(actor, "POST", f"/v1/rollouts/{target['id']}/revert", {"halts": [halt["id"] for halt in target["halts"]]})
        elif action == "halt" and rollouts:
            self.send_halt(rng.choice(unfinished if unfinished and rng.random() < 0.8 else rollouts)["id"])
        elif action == "abort" and unfinished:
            self.send(actor, "POST", f"/v1/rollouts/{rng.choice(unfinished)['id']}/abort", {})

    def release_key(self, rng):
        """Releases a key, and then edits it on one host, whose agent is stopped meanwhile."""
        service, key = rng.choice(fleet.PUSHED_SERVICES), rng.choice(["beta", "image"])
        host = rng.choice([name for name, member in fleet.HOSTS.items() if member["service"] == service])
        status, _ = self.send(rng.choice(["on-call"] * 4 + ["shop-owner"]), "POST", "/v1/config/release", {"service": service, "key": key})
        if status != 200 or not self.cluster.reserve_processes([host]):
            return
        start = time.time()
        self.cluster.stop_process(host, signal.SIGTERM)
        config = {**json.loads(read_text(self.cluster.get_config_path(host))), key: f"edited-{next(self.cluster.numbers)}"}
        self.cluster.replace_config(host, json.dumps(config), "edit")
        self.cluster.start_process(host)
        self.cluster.write_record("fault", start=start, role="agent", action="edit", targets=[host])
        self.cluster.reserved_names.remove(host)

    def compare_reuse(self, rng):
        """Rehearses one change twice, with and without reuse and on two engines."""
        number = next(self.cluster.numbers)
        edit = rng.choice([{"set": {"image": f"v{number}"}}, {"set": {"startup_time": f"{rng.randrange(10, 300)}s"}},
                           {"multiply": {"cpu_cost": round(rng.uniform(0.9, 2), 3)}}])
        request = {"change": {"services": rng.choice([["checkout"], ["catalog"], ["checkout", "catalog"], "all"]), **edit},
                   "snapshot": self.generated, "scenarios": rng.sample(fleet.SCENARIOS, rng.choice([1, 2]))}
        if rng.random() < 0.4:
            request["change"]["services"] = ["api"]
            request["snapshot"] = self.read("/v1/snapshots/latest")["id"]
        for no_reuse in rng.choice([[False, True], [False, True], [True, True]]):
            engine = rng.choice(["optimistic", "conservative", "sequential"]) if no_reuse else ""
            # A conservative run on several workers needs a round trip for each window, and takes minutes behind the proxies.
            partitions = {"optimistic": rng.choice([0, 2, 5]), "conservative": 1}.get(engine, 0)
            self.rehearse("rehearser", {**request, "no_reuse": no_reuse, "engine": engine, "partitions": partitions, "priority": "batch"})

    def overload_queue(self, rng):
        """Submits slow rehearsals, which must be refused, time out or be canceled."""
        for _ in range(rng.choice([2, 2, 60])):
            change = {"services": ["web"], "multiply": {"cpu_cost": round(rng.uniform(0.9, 1), 6)}}
            request = {"change": change, "speed": rng.choice([60, 60, 0]), "no_reuse": True, "priority": "batch", "timeout_seconds": rng.choice([0.05, 0.5, 10, 10])}
            status, reply = self.cluster.send_request("outsider", "POST", "/v1/rehearsals", request, timeout=2)
            if status == 200:
                self.rehearsal_ids.append(reply["id"])
        time.sleep(rng.choice([0, 1]))
        self.send("outsider", "POST", "/v1/rehearsals/cancel", {"submitter": "outsider"})

    def transfer_leadership(self, _):
        self.cluster.run_command("twin", "server", "transfer-leadership")

    def read_state(self, rng):
        paths = ["/v1/policy", "/v1/snapshots", "/v1/history?limit=10", "/v1/config", "/v1/outcomes"]
        paths += [f"/v1/rehearsals/{i}" for i in self.rehearsal_ids[-2:] + rng.sample(self.rehearsal_ids, min(1, len(self.rehearsal_ids)))]
        self.cluster.send_request("outsider", "GET", rng.choice(paths), timeout=2)

    def complete_change(self, name, services, values):
        change = {"name": name, "services": services, "set": values, "rollout": [{"budget": budget, "bake": "1s"} for budget in ("25%", "100%")]}
        rehearsal = self.rehearse("on-call", {"change": change})
        rollout_id = rehearsal and self.start_rollout("on-call", rehearsal["id"], ["approver"])
        return rollout_id if rollout_id and self.wait_for_end(rollout_id, 60, False) == "complete" else None

    def read_files(self):
        return {host: read_text(self.cluster.get_config_path(host)) for host in fleet.HOSTS}

    def wait_until_settled(self, timeout):
        """Resumes everything, and returns once no rollout is unfinished and no file has changed for 10 s."""
        deadline, previous, changed_at = time.time() + timeout, None, time.time()
        while time.time() < deadline:
            self.resume_halts("on-call", True)
            self.resume_halts("on-call", False)
            rollouts = self.read("/v1/rollouts")["rollouts"]
            unfinished = [r for r in rollouts if r["status"] not in FINAL_ROLLOUT_STATUSES or r.get("catching_up")]
            for rollout in rollouts:
                if rollout["phase"] == "catch-up failed":
                    self.send("on-call", "POST", f"/v1/rollouts/{rollout['id']}/resume", {"halts": []})
            if any("recording" in r.get("waiting_for", "") for r in unfinished):
                self.store_recording()
            current = [(r["status"], r["stage_count"]) for r in rollouts], self.read_files()
            if current != previous:
                previous, changed_at = current, time.time()
            if not unfinished and time.time() - changed_at > 10:
                break
            time.sleep(1)
        self.cluster.write_record("settled", rollouts=rollouts, config=self.read("/v1/config"), files=self.read_files(), idle_seconds=time.time() - changed_at,
                                  loaded={host: read_text(self.cluster.get_config_path(host) + ".loaded") for host in fleet.HOSTS})

    def push_and_revert(self):
        """After the faults, a push must reach every host, and its revert must restore every file."""
        values, before = {key: "last" for key in ("alpha", "beta", "pool.max")}, self.read_files()
        rollout_id = self.complete_change("last", fleet.PUSHED_SERVICES, values)
        pushed, status = self.read_files(), None
        if rollout_id and self.send("on-call", "POST", f"/v1/rollouts/{rollout_id}/revert", {"halts": []})[0] == 200:
            wait_until(lambda: self.read(f"/v1/rollouts/{rollout_id}")["status"] == "reverted", 60, 1)
            status = self.read(f"/v1/rollouts/{rollout_id}")["status"]
        self.cluster.write_record("last_push", status=status, values=values, before=before, pushed=pushed, reverted=self.read_files())

    def record_final_state(self):
        documents = {path: self.read(f"/v1/{path}") for path in ("status", "snapshots", "outcomes", "history?limit=10000")}
        rollouts = [self.read(f"/v1/rollouts/{r['id']}?hosts=true") for r in self.read("/v1/rollouts?limit=10000")["rollouts"]]
        listed = [r["id"] for query in ("", "&submitter=the%20gate") for r in self.read("/v1/rehearsals?limit=10000" + query)["rehearsals"]]
        rehearsals = [self.read(f"/v1/rehearsals/{i}?wait=4s") for i in dict.fromkeys(listed + self.rehearsal_ids)]
        self.cluster.write_record("final", documents=documents, rollouts=rollouts, rehearsals=rehearsals)
        for submitter in ("the gate", "rehearser", "data-pipeline"):
            candidates = [r for r in rehearsals if r.get("submitter") == submitter and r["verdicts"]]
            for rehearsal in candidates[::max(1, len(candidates) // 4)]:
                self.cluster.run_command("twin", "replay", rehearsal["id"], "--scenario", rehearsal["verdicts"][0]["scenario"])
        for name, process in self.cluster.processes.items():
            self.cluster.record_agent_events(name)
            log = read_text(f"{self.cluster.directory}/{name}.log")
            self.cluster.write_record("log", name=name, has_secret=fleet.SECRET_PREFIX in log, has_panic="\npanic" in log or "\nfatal error" in log)
            if process.poll() is not None:
                self.cluster.write_record("exit", name=name, exit_code=process.returncode, log=log[-2000:])
