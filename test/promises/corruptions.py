"""Planted violations. Each edits a record, and raises StopIteration if that has nothing to edit."""
import json

import check_hosts
import check_ledger
import check_push


def find_verdicts(record):
    reads = record.list_requests("GET", "/v1/rehearsals/")
    return next(r["reply"]["verdicts"] for r in reads if r["reply"]["status"] == "pass" and r["reply"]["id"] in record.submissions)


def find_stage(record):
    return next(r["stages"][0] for i, r in record.rollouts.items() if r["stages"] and record.list_budgets(i)[0] == 1)


def find_halt(record):
    return next(halt for halt in record.halts if halt["exit_code"] == 0 and not halt["scope"] and halt["end"] > halt["time"] + 3.6)


def change_fit(record):
    rehearsals = (record.rehearsals[i] for i, request in reversed(record.submissions.items()) if "scenarios" in request)
    next(r for r in rehearsals if r["status"] in ("pass", "fail"))["change"] = "other"


def apply_under_halt(record):
    record.applies.append({**record.applies[0], "at": find_halt(record)["time"] + 3.1})


def apply_while_cut_off(record):
    cut = next(cut for cut in record.entries["cut"] if cut["targets"][0] in record.hosts and cut["time"] > cut["start"] + 3.2)
    record.applies.append({**record.applies[0], "host": cut["targets"][0], "at": cut["start"] + 3.1})


def delay_halts(record):
    for event in record.agent_events:
        event["at"] += 5 * (event["event"] == "halted")


def add_write(record, host, at, **values):
    record.versions[host].append({"start": at, "time": at, "text": "", "config": {**record.get_config(host, at), **values}})
    record.versions[host].sort(key=lambda version: version["time"])


def write_released_key(record):
    event = next(event for event in reversed(record.history) if event["action"] == "released")
    service, key = event["detail"].split(": ")
    del record.history[record.history.index(event) + 1:]
    add_write(record, f"{service}-00", event["at"] + 4, **{key: "planted"})


def start_pods_early(record):
    pod = next(pod for pod in record.entries["pod"] if pod["is_running"] and pod["image"] != "cart:0")
    index = record.entries["pod"].index(pod)
    record.entries["pod"][index:index] = [{**pod, "name": f"planted-{number}"} for number in range(8)]


def remove_approvals(record):
    next(i for i, change in record.changes.items() if "accept" in change and record.rollouts[i]["stages"])
    record.history = [event for event in record.history if not event["action"].startswith("approved")]


def keep_reverted_value(record):
    host = next(iter(record.hosts))
    record.settled["config"]["drift"] = []
    record.settled["files"][host] = json.dumps({**json.loads(record.settled["files"][host]), "alpha": "last"})


def read_old_policy(record):
    next(reversed(record.list_requests("GET", "/v1/policy")))["reply"]["max_snapshot_age"] = record.policies[0]["max_snapshot_age"]


# Each name is that of the assertion which must fail, with the check that makes it.
CORRUPTIONS = {
    "1 same-verdict": (check_ledger.check_verdicts, lambda record: find_verdicts(record)[0].update(trace_digest="other")),
    "1 same-fit-without-reuse": (check_ledger.check_verdicts, change_fit),
    "2 policy-linearizable": (check_ledger.check_reads, read_old_policy),
    "2 stage-kept": (check_ledger.check_reads, lambda record: [r.update(stages=[]) for r in record.rollouts.values()]),
    "3 stage-budget": (check_push.check_stages, lambda record: find_stage(record)["hosts"].append("web-11")),
    "3 stage-verdicts": (check_push.check_stages, lambda record: find_stage(record).update(snapshot="other")),
    "3 written-value": (check_hosts.check_writes, lambda record: add_write(record, "web-00", record.settled["time"] - 5, alpha="last")),
    "3 final-file": (check_hosts.check_ends, keep_reverted_value),
    "3 pod-budget": (check_hosts.check_pods, start_pods_early),
    "4 no-apply-after-halt": (check_push.check_applies, apply_under_halt),
    "4 no-apply-while-cut-off": (check_push.check_applies, apply_while_cut_off),
    "4 halt-latency": (check_push.check_applies, delay_halts),
    "5 status-has-verdicts": (check_ledger.check_verdicts, lambda record: find_verdicts(record).pop()),
    "release": (check_hosts.check_writes, write_released_key),
    "teams-approval": (check_push.check_starts, remove_approvals),
    "teams-start": (check_push.check_starts, lambda record: [r.update(started_by="outsider") for r in record.rollouts.values()]),
}
