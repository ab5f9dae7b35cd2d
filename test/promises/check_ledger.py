"""Promises 1, 2 and 5: verdicts, durability and overload. Each check yields its name, whether it holds, and the case."""
import collections
import json

from record import format_time, parse_duration, parse_time

FINAL_STATUSES = ("pass", "fail", "incomplete")
FITTED_FIELDS = ("status", "change", "envelope", "service_envelopes", "rollout", "fitted", "needs_approval")


def check_verdicts(record):
    verdicts, results = {}, {}
    for document in (r["reply"] for r in record.list_requests("GET", "/v1/rehearsals/") + record.list_requests("POST", "/v1/rehearsals$")):
        saved = [verdict["result"] for verdict in document["verdicts"] if verdict["saved"]]
        if document["status"] in ("pass", "fail"):
            is_supported = len(saved) == document["scenario_count"] and (set(saved) == {"pass"}) == (document["status"] == "pass")
            yield "5 status-has-verdicts", is_supported, f"rehearsal {document['id']} is {document['status']} with {saved}"
        for verdict in document["verdicts"]:
            content = {field: value for field, value in verdict.items() if field not in ("stats", "saved")}
            first = verdicts.setdefault((document["change"], document["snapshot"], verdict["scenario_digest"]), content)
            yield "1 same-verdict", first == content, f"{verdict['scenario']} of rehearsal {document['id']} has two verdicts"
    for rehearsal_id, request in record.submissions.items():
        document = record.rehearsals.get(rehearsal_id, {})
        if document.get("status") not in ("pass", "fail"):
            continue
        result, key = [document.get(field) for field in FITTED_FIELDS], json.dumps([request["change"], request.get("scenarios"), document["snapshot"]])
        if key in results and "scenarios" in request:
            yield "1 same-fit-without-reuse", results[key] == result, f"rehearsal {rehearsal_id} has {result} after {results[key]}"
        results[key] = result
        if document.get("fitted") and "envelope" in document:
            envelope = document["envelope"]
            yield "1 fit-within-policy", 1 <= envelope["cpu_cost"] <= 1.2 and 1 <= envelope["startup_time"] <= 1.25, f"rehearsal {rehearsal_id} has {envelope}"
    # The ledger compares each second result with the saved one, so a difference without reuse shows as an alarm.
    status = record.final["documents"]["status"]
    yield "1 no-alarm", not status.get("alarms") and not status.get("quarantines"), f"the alarms are {status.get('alarms')}"
    for command in record.list_commands("replay"):
        yield "1 replay", command["exit_code"] == 0, f"{command['arguments']}: {command['stderr']}"


def check_rehearsals(record):
    reads = collections.defaultdict(list)
    for request in record.list_requests("GET", "/v1/rehearsals/") + record.list_requests("POST", "/v1/rehearsals$"):
        reads[request["reply"]["id"]].append(request)
    for rehearsal_id, requests in reads.items():
        yield "2 rehearsal-ends", record.rehearsals.get(rehearsal_id, {}).get("status") in FINAL_STATUSES, f"rehearsal {rehearsal_id} is lost or unfinished"
        for earlier, later in ((a["reply"], b["reply"]) for a in requests for b in requests if a["time"] < b["start"]):
            # Until its end, a rehearsal shows the verdicts of the defaults, which a fit replaces.
            keeps_verdicts = earlier["change"] != later["change"] or {v["scenario"] for v in earlier["verdicts"]} <= {v["scenario"] for v in later["verdicts"]}
            keeps_end = earlier["status"] not in FINAL_STATUSES or (earlier["status"], earlier["change"]) == (later["status"], later["change"])
            yield "2 rehearsal-kept", keeps_verdicts and keeps_end, f"rehearsal {rehearsal_id} went from {earlier['status']} to {later['status']}"
    for rehearsal_id, request in record.submissions.items():
        document, timeout = record.rehearsals.get(rehearsal_id, {}), request.get("timeout_seconds")
        if timeout and document.get("status") == "pass":
            yield "5 no-pass-after-timeout", document["elapsed_seconds"] <= timeout + 1, f"rehearsal {rehearsal_id} passed after {document['elapsed_seconds']} s of {timeout} s"
        if document.get("status") == "incomplete":
            yield "5 incomplete-has-cause", timeout and document["error"]["code"] in ("timeout", "canceled"), f"rehearsal {rehearsal_id}: {document['error']}"
    possible_count = sum(r["actor"] == "outsider" for r in record.list_possible_requests("POST", "/v1/rehearsals$"))
    count = sum(document["submitter"] == "outsider" for document in record.rehearsals.values())
    yield "5 refusal-has-no-effect", count <= possible_count, f"{possible_count} requests made {count} rehearsals"


def check_replies(record):
    first_replies = {}
    for request in record.requests:
        status, error = request["status"], request["reply"].get("error") or {}
        if status >= 400:
            is_expected = status in (403, 409, 412, 503) or status == 429 and error["retry_after_seconds"] > 0
            yield "5 error-reply", is_expected, f"{request['method']} {request['path']} got {status} at {format_time(request['time'])}: {error}"
        if request["key"] in first_replies and status not in (0, 503):
            is_same = status == 200 and request["reply"].get("id") == first_replies[request["key"]].get("id")
            yield "2 retry-same-reply", is_same, f"{request['key']} of {request['path']} got 200, and then {status} {error}"
        elif request["key"] and status == 200:
            first_replies[request["key"]] = request["reply"]
    counts = collections.Counter(record.changes[e["rollout"]]["name"] for e in record.history if e["action"] == "started" and e["rollout"] in record.changes)
    for name, count in counts.items():
        keys = {r["key"] for r in record.list_possible_requests("POST", "/v1/rollouts$") if record.rehearsals[r["body"]["rehearsal"]]["change_name"] == name}
        yield "2 start-acts-once", count <= len(keys), f"{len(keys)} keys started {name} {count} times"


def check_reads(record):
    indexes = {parse_duration(policy["max_snapshot_age"]): index for index, policy in enumerate(record.policies)}
    reads = [(r, indexes[parse_duration(r["reply"]["max_snapshot_age"])]) for r in record.list_requests("GET", "/v1/policy")]
    known = [(r["time"], index) for r, index in reads] + [(policy["time"], index) for index, policy in enumerate(record.policies)]
    for read, index in reads:
        yield "2 policy-linearizable", index >= max(i for at, i in known if at < read["start"]), f"{read['server']} had an old policy at {format_time(read['time'])}"
    stored = [(c["time"], json.loads(c["stdout"])["id"]) for c in record.list_commands("snapshot") if c["exit_code"] == 0]
    for read in record.list_requests("GET", "/v1/snapshots$"):
        missing = {i for at, i in stored if at < read["start"]} - {snapshot["id"] for snapshot in read["reply"]["snapshots"]}
        yield "2 snapshot-kept", not missing, f"{read['server']} lacked {missing} at {format_time(read['time'])}"
    events = {event["sequence"]: {field: value for field, value in event.items() if field != "at"} for event in record.history}
    for read in record.list_requests("GET", r"/v1/history\?limit=10$"):
        yield "2 history-kept", all(events.get(e["sequence"]) == e for e in read["reply"]["events"]), f"an event changed after {format_time(read['time'])}"
    for read in record.list_requests("GET", "/v1/rollouts/") + record.list_requests("POST", "/v1/rollouts$"):
        rollout = record.rollouts.get(read["reply"]["id"])
        is_kept = rollout and len(rollout["stages"]) >= len(read["reply"].get("stages") or []) and all(
            stage[field] == saved.get(field) for stage, saved in zip(read["reply"].get("stages") or [], rollout["stages"])
            for field in ("started_at", "hosts", "direction", "snapshot") if field in stage)
        yield "2 stage-kept", is_kept, f"rollout {read['reply']['id']} changed after {format_time(read['time'])}"


def check_outcomes(record):
    """Only the service idle has harm in its recordings. An outcome needs three means, of which the middle one has five minutes."""
    for read in record.list_requests("GET", "/v1/outcomes"):
        for outcome in read["reply"]["outcomes"] or []:
            rollout_id, age = outcome["rollout"], read["time"] - parse_time(outcome["completed_at"])
            expected = {"pending"} if age < 5 * 60 else {"pending", "harmed" if record.list_services(rollout_id) == ["idle"] else "no_harm"}
            is_completed = record.find_event_time(rollout_id, "completed") <= read["time"]
            yield "outcome-status", is_completed and outcome["status"] in expected, f"rollout {rollout_id} is {outcome['status']} after {age:.0f} s"
    for rollout_id, rollout in record.rollouts.items():
        count = sum(event["action"] == "harm_detected" for event in record.events[rollout_id])
        is_harmful = record.list_services(rollout_id) == ["idle"]
        is_due = is_harmful and record.entries["healed"][0]["time"] - record.find_event_time(rollout_id, "completed") > 25 * 60
        yield "outcome-event", is_due <= count <= is_harmful and (not count or rollout["status"] == "complete"), f"rollout {rollout_id} has {count} events of harm"


def check_processes(record):
    for entry in record.entries["exit"]:
        yield "no-crash", False, f"{entry['name']} exited with {entry['exit_code']}: {entry['log'][-500:]}"
    for entry in record.entries["log"]:
        yield "no-crash", not entry["has_panic"], f"{entry['name']} panicked"
        yield "no-secret", not entry["has_secret"], f"{entry['name']} logged a secret value"
    for request in record.requests:
        yield "no-secret", "SECRETVALUE" not in json.dumps(request["reply"]), f"{request['path']} showed a secret value"
    for entry in record.entries["harness_error"]:
        yield "harness", False, entry["text"]


CHECKS = [check_verdicts, check_rehearsals, check_replies, check_reads, check_outcomes, check_processes]
