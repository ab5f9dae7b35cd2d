"""Promises 3 and 4: the gate, teams, stages and halts. Each check yields its name, whether it holds, and the case."""
import collections
import itertools
import math

from record import END_ACTIONS, PERMIT_SECONDS, TOLERANCE_SECONDS, format_time, parse_duration, parse_time


def has_verdicts(record, change, snapshot, at, further_names=()):
    """Without a change, the rehearsals of any change on the snapshot count."""
    passed = {verdict["scenario"] for r in record.rehearsals.values()
              if r["snapshot"] == snapshot and change in (None, r["change"]) and parse_time(r["submitted_at"]) <= at
              for verdict in r["verdicts"] if verdict["result"] == "pass"}
    policies = record.list_policies(at, at + TOLERANCE_SECONDS)
    return any({scenario["name"] for scenario in policy["scenarios"]} | set(further_names) <= passed for policy in policies)


def share_key(record, first, second):
    return set(record.list_services(first)) & set(record.list_services(second)) and set(record.list_edits(first)) & set(record.list_edits(second))


def check_starts(record):
    unfinished, approvers = set(), collections.defaultdict(list)
    for event in record.history:
        action, rollout_id, at = event["action"], event.get("rollout"), event["at"]
        if action in ("approved", "approved_in_part"):
            approvers[record.rehearsals[event["rehearsal"]]["change"]].append(event["actor"])
        elif action in END_ACTIONS:
            unfinished.discard(rollout_id)
        elif action in ("started", "reverted") and rollout_id in record.changes and rollout_id not in unfinished:
            owners = [other for other in unfinished if share_key(record, rollout_id, other)]
            yield "3 key-lock", not owners, f"rollout {rollout_id} was {action} while {owners} held its key"
            unfinished.add(rollout_id)
        if action != "started":
            continue
        rollout = record.rollouts[rollout_id]
        rehearsal, halts = record.rehearsals[rollout["rehearsal"]], record.list_halts(rollout_id, "forward", at, at + TOLERANCE_SECONDS)
        yield "4 no-start-under-halt", not halts, f"rollout {rollout_id} started under {halts}"
        is_rehearsed = rehearsal["status"] == "pass" and (rehearsal["change"] == rollout["change"] or rollout.get("incident") or rollout_id not in record.changes)
        yield "3 rehearsed-change", is_rehearsed, f"rollout {rollout_id} has another change than its rehearsal"
        yield "3 start-verdicts", has_verdicts(record, rollout["change"], rollout["snapshot"], at, ["rollback"]), f"rollout {rollout_id} started without verdicts"
        if rollout_id not in record.changes:
            continue
        change, starter = record.changes[rollout_id], rollout["started_by"]
        approved = {service for service in change["services"] if any(record.is_owner(a, service) for a in approvers[rehearsal["change"]])}
        owned = {service for service in change["services"] if record.is_owner(starter, service)}
        yield "teams-start", owned and owned | approved == set(change["services"]), f"{starter} started rollout {rollout_id}; approved are {approved}"
        at_risk = {entry["service"] for entry in change.get("accept", []) + (rehearsal.get("unverified") or [])}
        if at_risk:
            yield "teams-approval", at_risk <= approved, f"rollout {rollout_id} started without the approval of {at_risk - approved}"


def check_queue(record):
    """A start that the ledger had queued precedes each later one of the same key, unless that is an incident or supersedes."""
    starts = {}
    for request in record.list_requests("POST", "/v1/rollouts$"):
        first_attempt = next(r for r in record.requests if r["key"] == request["key"])
        starts.setdefault(request["reply"]["id"], {**request, "start": first_attempt["start"]})
    for (first, a), (second, b) in itertools.permutations(starts.items(), 2):
        times = [record.find_event_time(rollout_id, "started") for rollout_id in (first, second)]
        if a["time"] < b["start"] and a["body"].get("queue") and b["body"].get("queue") and b["time"] < times[0] and max(times) < math.inf and share_key(record, first, second):
            is_urgent = b["body"].get("incident") and not a["body"].get("incident")
            yield "queue-order", times[0] < times[1] or is_urgent, f"rollout {second} started before {first}"


def check_decisions(record):
    for request in record.list_requests("POST", r"/v1/(rollouts/\w+/|rollouts/resume|config/release)"):
        rollout_id = (request["path"].split("/")[3:-1] or [""])[0]
        yield "teams-decision", record.may_decide(request["actor"], rollout_id), f"{request['actor']} was allowed {request['path']}"
    for request in record.list_requests("POST", r"/v1/rehearsals/\w+/approve"):
        submitter = record.rehearsals[request["path"].split("/")[3]]["submitter"]
        yield "teams-approver", request["actor"] not in (submitter, "outsider"), f"{request['actor']} was allowed {request['path']}"


def get_service(record, host):
    return record.hosts[host]["service"] if host in record.hosts else "cart"


def check_stages(record):
    sizes = collections.Counter([member["service"] for member in record.hosts.values()] + ["cart"] * record.setup["pod_count"])
    intervals = [(stage["at"], record.find_stage_end(rollout, stage), stage["hosts"]) for rollout in record.rollouts.values() for stage in rollout["stages"]]
    for rollout_id, rollout in record.rollouts.items():
        budgets, forward_count = record.list_budgets(rollout_id), 0
        for stage in rollout["stages"]:
            name, at, hosts, is_forward = f"stage {stage['index']} of {rollout_id}", stage["at"], stage["hosts"], stage["direction"] == "forward"
            policies = record.list_policies(at, at + TOLERANCE_SECONDS)
            limits = {field: max(policy[field] for policy in policies) for field in ("max_stage_hosts", "max_active_hosts", "max_service_percent")}
            forward_count += is_forward
            budget = budgets[-1] if stage.get("catch_up") and is_forward else max(budgets[:max(1, forward_count)])
            if not is_forward:
                budget = max(budget, sum("crashing" in str(record.get_config(host, at)) for host in hosts if host in record.hosts))
            yield "3 stage-budget", len(hosts) <= min(budget, limits["max_stage_hosts"]), f"{name} has {len(hosts)} hosts; the budget is {budget}, with {limits}"
            yield "3 stage-targets", set(hosts) <= set(record.list_targets(rollout_id)), f"{name} lists {hosts}"
            active = {host for start, end, listed in intervals if start <= at and end > at + 0.1 for host in listed}
            yield "3 active-hosts", len(active) <= limits["max_active_hosts"], f"{name} makes {len(active)} hosts active, with {limits}"
            for service in {get_service(record, host) for host in hosts}:
                count = sum(get_service(record, host) == service for host in active)
                yield "3 service-percent", count <= max(1, sizes[service] * limits["max_service_percent"] // 100), f"{name} makes {count} hosts of {service} active, with {limits}"
            if is_forward:
                # A catch-up is a change of its own. So are an incident's shorter bakes, and a narrowed envelope.
                change = None if stage.get("catch_up") else stage.get("change", rollout["change"])
                is_own = change in (None, rollout["change"]) or "incident" in rollout or "narrowed" in rollout
                yield "3 stage-change", is_own, f"{name} was rehearsed as the change {change}"
                yield "3 stage-verdicts", has_verdicts(record, change, stage.get("snapshot"), at), f"{name} started without verdicts at {format_time(at)}"
            halts = record.list_halts(rollout_id, stage["direction"], at, at + TOLERANCE_SECONDS)
            yield "4 no-stage-under-halt", not halts, f"{name} started under {halts} at {format_time(at)}"
            yield from check_bake(record, rollout, stage)


def check_bake(record, rollout, stage):
    following = [later["at"] for later in rollout["stages"][stage["index"] + 1:][:1] if later["direction"] == "forward"]
    end = min(following + [record.find_event_time(rollout["id"], "completed")])
    # twin may not have heard of the apply of a host with a fault.
    applied = [apply["at"] for apply in record.applies if (apply["rollout"], apply["stage"], apply["direction"]) == (rollout["id"], stage["index"], "forward")
               and not record.list_faults(apply["host"], apply["at"], end)]
    if applied and end < math.inf and not stage.get("catch_up"):
        bake = min(parse_duration(policy["min_bake"]) for policy in record.list_policies(stage["at"], end))
        yield "3 bake", end - max(applied) >= bake - 0.05, f"stage {stage['index']} of {rollout['id']} baked {end - max(applied):.2f} s of {bake} s"


def follows_catch_up_rehearsal(record, host, at):
    """The catch-up of values that a start has found on the hosts belongs to no rollout, so no document lists its stage."""
    image_times = [write["time"] for write in record.entries["external_write"] if write["host"] == host and write["time"] < at]
    return image_times and any(r["change_name"] == "catch-up" and r["status"] == "pass" and image_times[-1] < parse_time(r["submitted_at"]) < at
                               for r in record.rehearsals.values())


def check_applies(record):
    receipts = collections.defaultdict(dict)
    for event in record.agent_events:
        if event["event"] == "halted":
            receipts[event["host"]].setdefault(event["halt"], event["at"])
    for apply in record.applies:
        host, at, rollout = apply["host"], apply["at"], record.rollouts.get(apply["rollout"], {"stages": []})
        name = f"{host} applied stage {apply['stage']} of {apply['rollout'] or 'no rollout'} at {format_time(at)}"
        stage = next((s for s in rollout["stages"] if s["index"] == apply["stage"] and host in s["hosts"] and s["at"] <= at), None)
        if apply["rollout"]:
            yield "3 apply-in-stage", stage and at <= record.find_stage_end(rollout, stage) + PERMIT_SECONDS + TOLERANCE_SECONDS, name
        else:
            yield "3 captured-values-rehearsed", follows_catch_up_rehearsal(record, host, at), name
        halts = record.list_halts(apply["rollout"], apply["direction"], at - PERMIT_SECONDS, at)
        yield "4 no-apply-after-halt", not halts, f"{name} under {halts}"
        halts = [h["id"] for h in record.halts if receipts[host].get(h["id"], math.inf) < at and record.stops_rollout(h, apply["rollout"], apply["direction"], at)]
        yield "4 no-apply-after-receipt", not halts, f"{name} after it received {halts}"
        cuts = [cut for cut in record.entries["cut"] if cut["start"] + PERMIT_SECONDS < at < cut["time"]]
        yield "4 no-apply-while-cut-off", not any(host in cut["targets"] or {"relay-0", "relay-1"} <= set(cut["targets"]) for cut in cuts), name
    for halt in record.halts:
        if halt["exit_code"] == 0:
            yield "4 halt-committed", halt["is_committed"], f"{halt['id']} exited with 0, and is not in the history"
        if not halt["is_committed"]:
            continue
        for host in list_reachable_hosts(record, halt["start"]):
            latency = receipts[host].get(halt["id"], math.inf) - halt["start"]
            if halt["end"] > halt["start"] + 5 or latency < math.inf:
                yield "4 halt-latency", latency <= 5, f"{halt['id']} reached {host} after {latency:.1f} s, at a load of {record.get_load_average(halt['start']):.0f}"


def list_reachable_hosts(record, at):
    """Returns the hosts with a path that had no fault from 3 s before at to 5 s after it. Reconnecting may take those 3 s."""
    def is_intact(name):
        return not record.list_faults(name, at - 3, at + 5)
    has_path = any(is_intact(f"relay-{index}") for index in range(2)) and sum(is_intact(f"server-{index}") for index in range(5)) >= 1
    return [host for host in record.hosts if has_path and is_intact(host)]


CHECKS = [check_starts, check_queue, check_decisions, check_stages, check_applies]
