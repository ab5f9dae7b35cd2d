"""Promises 3 and 4, by the content of the hosts' files and by the pods. Each check yields its name, whether it holds, and the case."""
import collections
import math

from record import PERMIT_SECONDS, TOLERANCE_SECONDS, format_time, parse_config

# A write may follow its permit's grant by this time.
WRITE_DELAY_SECONDS = PERMIT_SECONDS + TOLERANCE_SECONDS
# After these faults, twin can take a host for a reimaged one.
REIMAGE_ACTIONS = ("reimage", "old-image", "old-disk", "empty-disk")


def list_own_values(record, host, key, at):
    """Returns the values that the host had from its image or from an edit."""
    configs = [record.versions[host][0]["config"]] + [parse_config(w["text"]) for w in record.entries["external_write"] if w["host"] == host and w["time"] <= at]
    return {config.get(key) for config in configs}


def list_held_values(record, host, key, start, end):
    return {record.get_config(host, start).get(key)} | {v["config"].get(key) for v in record.versions[host] if v["config"] and start < v["time"] <= end}


def list_defaults(record, service, key, at):
    """Returns the most common values at the first start after a release. One can be the default, which a reimaged host gets."""
    counts = collections.Counter(record.get_config(host, at).get(key) for host, member in record.hosts.items() if member["service"] == service)
    return {value for value, count in counts.items() if count == max(counts.values())}


def list_allowed_values(record, host, key, at):
    """Replays the history backwards, up to the completion or the release that decides the key."""
    allowed, service, first_start = set(), record.hosts[host]["service"], None
    for event in reversed(record.history):
        rollout_id = event.get("rollout")
        if event["at"] > at:
            continue
        if event["action"] == "released" and event["detail"] == f"{service}: {key}":
            was_reimaged = any(fault["action"] in REIMAGE_ACTIONS for fault in record.list_faults(host, 0, at))
            allowed |= list_defaults(record, service, key, first_start) if first_start and was_reimaged else set()
            return allowed | list_held_values(record, host, key, event["at"], event["at"] + WRITE_DELAY_SECONDS) | list_own_values(record, host, key, at)
        if event["action"] != "started" or rollout_id not in record.changes or key not in record.list_edits(rollout_id) or service not in record.list_services(rollout_id):
            continue
        first_start = event["at"]
        if host not in record.list_targets(rollout_id):
            continue
        value = record.list_edits(rollout_id)[key]
        actions = [e["action"] for e in record.events[rollout_id] if e["at"] <= at and e["action"] in ("started", "completed", "aborted", "reverted", "revert_finished")]
        if actions[-1] == "completed":
            # An edit or an old image after that is drift, which the revert of a later rollout restores.
            edits = [w for w in record.entries["external_write"] if w["host"] == host and w["cause"] != "reimage" and event["at"] < w["time"] <= at]
            return allowed | {value} | {parse_config(edit["text"]).get(key) for edit in edits}
        is_listed = any(stage["at"] <= at and host in stage["hosts"] for stage in record.rollouts[rollout_id]["stages"])
        if actions[-1] != "revert_finished" and (is_listed or "completed" in actions):
            allowed.add(value)
    return allowed | list_own_values(record, host, key, at)


def list_writes(record, host):
    """Yields each version that twin wrote, with the keys that it changed."""
    previous = record.versions[host][0]["config"]
    for version in (v for v in record.versions[host][1:] if v["config"]):
        bases = [previous] + [parse_config(w["text"]) for w in record.entries["external_write"] if w["host"] == host and version["start"] - 1 < w["time"] <= version["time"]]
        previous = version["config"]
        yield version, [key for key in record.setup["keys"] if all(base.get(key) != previous.get(key) for base in bases)]


def check_writes(record):
    first_deliveries = collections.defaultdict(set)
    for host, member in record.hosts.items():
        for version in record.versions[host]:
            yield "file-intact", (version["config"] or {}).get("local") == "keep", f"{host} had {version['text']!r} at {format_time(version['time'])}"
        for version, keys in list_writes(record, host):
            start, end = version["start"] - WRITE_DELAY_SECONDS, version["time"]
            stages = [(i, s) for i, r in record.rollouts.items() for s in r["stages"] if host in s["hosts"] and s["at"] <= end and record.find_stage_end(r, s) >= start]
            times = [start, end] + [at for at in [e["at"] for e in record.history] + [s["at"] for _, s in stages] if start < at < end]
            for key in keys:
                value = version["config"].get(key)
                name = f"{host} wrote {key}={value} at {format_time(end)}"
                yield "3 written-value", any(value in list_allowed_values(record, host, key, at) for at in times), f"{name}; allowed are {list_allowed_values(record, host, key, end)}"
                free_stages = [(i, s) for i, s in stages if not record.list_halts(i, s["direction"], start, end)]
                is_staged = free_stages or any(start <= a["at"] <= end for a in record.applies if a["host"] == host and not a["rollout"])
                yield "3 4 write-has-running-stage", is_staged, f"{name}; its stages are {[(i, s['index']) for i, s in stages]}"
                decisions = [e for e in record.history if e["action"] == "released" and e["detail"] == f"{member['service']}: {key}" and e["at"] < start
                             or e["action"] == "started" and e["at"] <= end and e["rollout"] in record.changes
                             and key in record.list_edits(e["rollout"]) and member["service"] in record.list_services(e["rollout"])]
                yield "release", decisions and decisions[-1]["action"] == "started", f"{name}, which twin does not manage"
                sources = [i for i in record.changes if record.list_edits(i).get(key, "") == value and host in record.list_targets(i)]
                if value is None or not sources or value in list_held_values(record, host, key, record.versions[host][0]["time"], version["start"]):
                    continue
                # The revert of a later value restores a committed one, also on a host that had missed it.
                is_restored = any(s["direction"] == "reverse" and i in record.changes and key in record.list_edits(i) for i, s in free_stages)
                yield "4 no-halted-value", is_restored or any(not record.list_halts(i, "forward", start, end) for i in sources), f"{name} under a halt of {sources}"
                if len(stages) == 1 and len(sources) == 1 and not is_restored:
                    first_deliveries[sources[0], stages[0][0], stages[0][1]["index"]].add(host)
    for (source, rollout_id, index), hosts in first_deliveries.items():
        yield "3 value-within-budget", len(hosts) <= max(record.list_budgets(source)), f"stage {index} of {rollout_id} gave the value of {source} to {sorted(hosts)}"


def check_completion(record, rollout_id):
    """A completion needs a stage for each host that has had no fault since 90 s before the start, and so is not behind."""
    start, end = record.find_event_time(rollout_id, "started"), record.find_event_time(rollout_id, "completed")
    if end == math.inf or all(record.list_faults(relay, start - 15, end) for relay in ("relay-0", "relay-1")):
        return
    listed = {host for stage in record.rollouts[rollout_id]["stages"] if stage["at"] < end for host in stage["hosts"]}
    for host in record.list_targets(rollout_id):
        has_values = all(record.get_config(host, end).get(key) == value for key, value in record.list_edits(rollout_id).items())
        if not record.list_faults(host, start - 90, end):
            yield "3 completion-has-hosts", host in listed or has_values, f"rollout {rollout_id} completed at {format_time(end)} without a stage for {host}"


def check_ends(record):
    for rollout in record.settled["rollouts"]:
        has_ended = rollout["status"] in ("complete", "reverted", "aborted") and not rollout.get("catching_up")
        yield "rollout-ends", has_ended, f"rollout {rollout['id']} is {rollout['phase']}, waiting for {rollout.get('waiting_for')}"
    for rollout_id in record.changes:
        if "crashing" in str(record.list_edits(rollout_id)):
            yield "3 harm-never-completes", record.find_event_time(rollout_id, "completed") == math.inf, f"rollout {rollout_id} completed, although each reload failed"
    for rollout_id in record.changes:
        yield from check_completion(record, rollout_id)
    config = record.settled["config"]
    yield "no-host-behind", not config.get("behind"), f"{config.get('behind')}"
    drifted = {(entry["host"], difference["key"]) for entry in config.get("drift") or [] for difference in entry.get("keys") or []}
    for host, member in record.hosts.items():
        text, at = record.settled["files"][host], record.settled["time"]
        yield "last-write-loaded", parse_config(record.settled["loaded"][host]) == parse_config(text), f"{host} has not reloaded its file"
        for key in record.setup["keys"]:
            value = parse_config(text).get(key)
            if (host, key) in drifted:
                yield "drift-has-cause", value in list_own_values(record, host, key, at), f"{host} has drift in {key}={value}, which only twin wrote"
            else:
                allowed = list_allowed_values(record, host, key, at)
                yield "3 final-file", value in allowed, f"{host} ends with {key}={value}; allowed are {allowed}"
    push = record.entries["last_push"][0]
    yield "last-push-ends", push["status"] == "reverted", f"the push after the faults is {push['status']}"
    for host in (host for host, member in record.hosts.items() if member["service"] != "idle" and push["status"] == "reverted"):
        before, pushed, reverted = (parse_config(push[name][host]) for name in ("before", "pushed", "reverted"))
        yield "last-push-files", pushed == {**before, **push["values"]} and reverted == before, f"{host} had {before}, then {pushed}, then {reverted}"


def check_pods(record):
    rollout_ids = collections.defaultdict(list)
    for rollout_id, rollout in record.rollouts.items():
        if rollout_id not in record.changes:
            rollout_ids[rollout["edits"][0]["new"]].append(rollout_id)
    for entry in record.entries["apply"]:
        if entry["exit_code"] == 0:
            yield "3 pod-edit-has-rollout", entry["image"] in rollout_ids, f"{entry['image']} was admitted"
    running, peaks = {}, collections.Counter()
    for pod in record.entries["pod"]:
        image, at, was_running = pod["image"], pod["time"], pod["name"] in running
        if not pod["is_running"]:
            running.pop(pod["name"], None)
            continue
        running[pod["name"]] = image
        count, ids = list(running.values()).count(image), rollout_ids.get(image, [])
        if was_running or image == "cart:0" or any(record.find_event_time(i, "completed") <= at for i in ids):
            continue
        name = f"pod {pod['name']} was number {count} of {image} at {format_time(at)}"
        listed = {host for i in ids for stage in record.rollouts[i]["stages"] if stage["at"] <= at and stage["direction"] == "forward" for host in stage["hosts"]}
        yield "3 pod-budget", count <= len(listed), f"{name}; the stages have listed {len(listed)}"
        if count > peaks[image]:
            yield "4 no-pod-after-halt", any(not record.list_halts(i, "forward", at - WRITE_DELAY_SECONDS, at) for i in ids), name
        peaks[image] = max(peaks[image], count)
    completions = [(record.find_event_time(i, "completed"), image) for image, ids in rollout_ids.items() for i in ids if record.rollouts[i]["status"] == "complete"]
    for deployment in record.entries["deployment"]:
        expected = max([completion for completion in completions if completion[0] < deployment["time"]] + [(0, "cart:0")])[1]
        is_ended = deployment["image"] == expected and not deployment["update_count"]
        yield "3 template-after-update", is_ended, f"expected {expected} at {format_time(deployment['time'])}; the Deployment has {deployment}"
    yield "3 final-pods", list(running.values()) == [expected] * record.setup["pod_count"], f"expected {expected}; the pods have {list(running.values())}"
    for _, image in completions:
        yield "3 harm-never-completes", "crashing" not in image, f"the rollout of {image} completed"


CHECKS = [check_writes, check_ends, check_pods]
