"""Reads a record, and answers what its clients could know about the time of each halt, policy and stage."""
import collections
import datetime
import json
import math
import re

PERMIT_SECONDS = 3.0
# The time of a stage or an event is that of its proposal, and so precedes its commit.
TOLERANCE_SECONDS = 0.25
END_ACTIONS = ("completed", "aborted", "revert_finished")


def parse_time(text):
    return datetime.datetime.fromisoformat(re.sub(r"(\.\d{6})\d+", r"\1", text)).timestamp()


def parse_duration(text):
    return sum(float(number) * {"h": 3600, "m": 60, "s": 1}[unit] for number, unit in re.findall(r"([\d.]+)([hms])", text))


def format_time(at):
    return datetime.datetime.fromtimestamp(at, datetime.timezone.utc).strftime("%H:%M:%S.%f")[:-3]


def parse_config(text):
    """Returns the values by dotted key, or None for a file that is no JSON."""
    def list_leaves(mapping, prefix):
        for name, value in mapping.items():
            yield from list_leaves(value, f"{prefix}{name}.") if isinstance(value, dict) else [(prefix + name, value)]
    try:
        return dict(list_leaves(json.loads(text), ""))
    except ValueError:
        return None


def add_times(documents, field):
    for document in documents:
        document["at"] = parse_time(document[field])
    return documents


class Record:
    def __init__(self, entries):
        self.entries = collections.defaultdict(list)
        for entry in entries:
            self.entries[entry["kind"]].append(entry)
        self.setup, self.final, self.settled = (self.entries[kind][0] for kind in ("setup", "final", "settled"))
        self.hosts, self.requests = self.setup["hosts"], self.entries["request"]
        self.rollouts = {rollout["id"]: rollout for rollout in self.final["rollouts"]}
        self.rehearsals = {rehearsal["id"]: rehearsal for rehearsal in self.final["rehearsals"] if "id" in rehearsal}
        self.history = sorted(add_times(self.final["documents"]["history?limit=10000"]["events"], "time"), key=lambda event: event["sequence"])
        self.events = collections.defaultdict(list)
        for event in self.history:
            self.events[event.get("rollout")].append(event)
        self.submissions = {request["reply"]["id"]: request["body"] for request in self.list_requests("POST", "/v1/rehearsals$")}
        changes_by_name = {body["change"]["name"]: body["change"] for body in self.submissions.values() if "name" in body["change"]}
        # changes has the hosts' rollouts as their clients wrote them. The other rollouts are of pods.
        self.changes = {i: changes_by_name[r["change_name"]] for i, r in self.rollouts.items() if r["change_name"] in changes_by_name}
        for rollout in self.rollouts.values():
            add_times(rollout["stages"], "started_at")
        distinct_events = {json.dumps(e, sort_keys=True): dict(e) for entry in self.entries["agent_events"] for e in entry["events"]}
        self.agent_events = sorted(add_times(distinct_events.values(), "time"), key=lambda event: event["at"])
        self.applies = [event for event in self.agent_events if event["event"] == "applied"]
        self.versions = collections.defaultdict(list)
        for version in self.entries["file"]:
            self.versions[version["host"]].append({**version, "config": parse_config(version["text"])})
        self.policies = self.collect_policies()
        self.halts = [self.describe_halt(command) for command in self.list_commands("halt")]

    def list_requests(self, method, pattern, statuses=(200,)):
        return [r for r in self.requests if r["method"] == method and r["status"] in statuses and re.match(pattern, r["path"])]

    def list_possible_requests(self, method, pattern):
        """Returns the requests that may have taken effect."""
        return self.list_requests(method, pattern, (0, 200, 503))

    def list_commands(self, name):
        return [command for command in self.entries["command"] if command["arguments"][:2] == ["twin", name]]

    def list_faults(self, name, start, end):
        return [f for f in self.entries["fault"] if any(target.startswith(name) for target in f["targets"]) and f["start"] <= end and f["time"] >= start]

    def collect_policies(self):
        """One client writes the policies. Each took effect between its start and its time."""
        policies = {}
        for request in self.list_possible_requests("PUT", "/v1/policy"):
            policy = policies.setdefault(request["key"], {**request["body"], "start": request["start"], "time": math.inf})
            if request["status"] == 200:
                policy["time"] = min(policy["time"], request["time"])
        return list(policies.values())

    def list_policies(self, start, end):
        """Returns the policies that may have been in force at some time from start to end."""
        return [policy for policy, following in zip(self.policies, self.policies[1:] + [{"time": math.inf}])
                if policy["start"] <= end and start <= following["time"]]

    def describe_halt(self, command):
        scope, halt_id = command["arguments"][2].replace("--all", ""), command["arguments"][4]

        def list_naming_requests(pattern):
            return [r for r in self.list_possible_requests("POST", pattern) if halt_id in r["body"].get("halts", [])]
        ends = [r["start"] for r in list_naming_requests(r"/v1/rollouts/(\w+/)?resume") if self.may_decide(r["actor"], scope)]
        ends += [e["at"] for e in self.events[scope] if scope and e["action"] in ("aborted", "revert_finished") and e["at"] > command["start"]]
        incident_names = {self.rehearsals[r["body"]["rehearsal"]]["change_name"] for r in list_naming_requests("/v1/rollouts$")}
        return {"id": halt_id, "scope": scope, "start": command["start"], "time": command["time"], "exit_code": command["exit_code"], "end": min(ends + [math.inf]),
                "is_committed": any(e["action"] == "halted" and e["halt"] == halt_id for e in self.history),
                "reverts": [(r["start"], r["path"].split("/")[3]) for r in list_naming_requests(r"/v1/rollouts/\w+/revert")],
                "incidents": [i for i, r in self.rollouts.items() if r.get("incident") and r["change_name"] in incident_names]}

    def stops_rollout(self, halt, rollout_id, direction, at):
        is_exempt = rollout_id in halt["incidents"] or direction == "reverse" and any(start < at and i == rollout_id for start, i in halt["reverts"])
        return halt["is_committed"] and halt["scope"] in ("", rollout_id) and at < halt["end"] and not is_exempt

    def list_halts(self, rollout_id, direction, start, end):
        """Returns the IDs of the halts that had exited with 0 before start, and still stopped the rollout at end."""
        return [h["id"] for h in self.halts if h["exit_code"] == 0 and h["time"] < start and self.stops_rollout(h, rollout_id, direction, end)]

    def list_services(self, rollout_id):
        return self.changes[rollout_id]["services"] if rollout_id in self.changes else ["cart"]

    def is_owner(self, actor, service):
        role, team = self.setup["actors"][actor]
        return role == "operator" or service in self.setup["teams"].get(team, [])

    def may_decide(self, actor, rollout_id):
        """Only an operator decides on the whole fleet, for which rollout_id is empty."""
        return all(self.is_owner(actor, service) for service in (self.list_services(rollout_id) if rollout_id else [None]))

    def list_edits(self, rollout_id):
        change = self.changes[rollout_id]
        return {**change["set"], **dict.fromkeys(change.get("unset", []))}

    def list_targets(self, rollout_id):
        change = self.changes.get(rollout_id)
        if not change:
            return [f"cart~{index}" for index in range(self.setup["pod_count"])]
        return [host for host, m in self.hosts.items() if m["service"] in change["services"] and m["zone"] in change.get("zones", [m["zone"]])]

    def list_budgets(self, rollout_id):
        budgets = [stage["budget"] for stage in self.changes[rollout_id]["rollout"]] if rollout_id in self.changes else [1, "25%"]
        return [b if isinstance(b, int) else max(1, len(self.list_targets(rollout_id)) * int(b[:-1]) // 100) for b in budgets]

    def find_event_time(self, rollout_id, *actions):
        return next((event["at"] for event in self.events[rollout_id] if event["action"] in actions), math.inf)

    def find_stage_end(self, rollout, stage):
        ends = [later["at"] for later in rollout["stages"][stage["index"] + 1:]]
        ends += [event["at"] for event in self.events[rollout["id"]] if event["action"] in END_ACTIONS and event["at"] > stage["at"]]
        return min(ends + [parse_time(stage["released_at"]) if "released_at" in stage else math.inf])

    def get_config(self, host, at):
        return [version["config"] for version in self.versions[host] if version["time"] <= at and version["config"]][-1]

    def get_load_average(self, at):
        return min(self.entries["load"], key=lambda entry: abs(entry["time"] - at))["load_average"]
