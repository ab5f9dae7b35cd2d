#!/usr/bin/env python3
"""Checks a record against the promises. It imports nothing of the product.

Usage: check.py RECORD_FILE
"""
import collections
import json
import sys

sys.dont_write_bytecode = True
import check_hosts
import check_ledger
import check_push
from corruptions import CORRUPTIONS
from record import Record


def run_checks(record, checks):
    """Returns the count of assertions and the violations, both by the name of their check."""
    counts, violations = collections.Counter(), collections.defaultdict(list)
    for check in checks:
        for name, holds, description in check(record):
            counts[name] += 1
            if not holds:
                violations[name].append(description)
    return counts, violations


def summarize_load(record):
    rollouts, entries = record.rollouts.values(), record.entries
    loads = sorted(entry["load_average"] for entry in entries["load"])
    return {
        "faults": len(entries["fault"]), "damaged disks": sum(f["action"].endswith(("disk", "image")) for f in entries["fault"]),
        "requests": len(record.requests), "refused for overload": sum(r["status"] == 429 for r in record.requests), "rehearsals": len(record.rehearsals),
        "narrowed envelopes": sum(r.get("envelope", {}).get("cpu_cost", 2) < 1.2 for i, r in record.rehearsals.items() if i in record.submissions),
        "rollouts": len(rollouts), **collections.Counter(r["status"] for r in rollouts), "of pods": len(rollouts) - len(record.changes),
        "queued": len({r["reply"]["id"] for r in record.list_requests("POST", "/v1/rollouts$") if r["reply"].get("phase") == "queued"}),
        "incidents": sum("incident" in r for r in rollouts), "stages": sum(len(r["stages"]) for r in rollouts), "applies": len(record.applies),
        "halts": len(record.halts), **collections.Counter(e["action"] for e in record.history if e["action"] in ("approved", "released", "harm_detected")),
        "leadership transfers": sum(command["exit_code"] == 0 for command in record.list_commands("server")),
        "median load": round(loads[len(loads) // 2]), "highest load": round(loads[-1]), "harness stalls": len(entries["stall"])}


def check_record(path):
    """Returns 1 after a violation, 2 if the checks miss a planted one, and otherwise 0."""
    with open(path) as file:
        lines = [line for line in file if line.endswith("\n")]
    record = Record(map(json.loads, lines))
    print(", ".join(f"{count} {name}" for name, count in summarize_load(record).items()))
    counts, violations = run_checks(record, check_ledger.CHECKS + check_push.CHECKS + check_hosts.CHECKS)
    for name, count in sorted(counts.items()):
        print(f"{'WRONG' if name in violations else 'ok':5} {name}: {len(violations.get(name, []))} of {count} assertions fail")
        for description in list(dict.fromkeys(violations.get(name, [])))[:6]:
            print("       ", description)
    results = collections.defaultdict(list)
    for name, (check, corrupt_record) in CORRUPTIONS.items():
        corrupted = Record(map(json.loads, lines))
        try:
            corrupt_record(corrupted)
        except StopIteration:
            results["have no case in this record"].append(name)
            continue
        is_detected = len(run_checks(corrupted, [check])[1][name]) > len(violations.get(name, []))
        results["are detected" if is_detected else "are MISSED"].append(name)
    for result, names in results.items():
        print(f"{len(names)} planted violations {result}: {', '.join(names)}")
    return 1 if violations else 2 if "are MISSED" in results else 0


if __name__ == "__main__":
    sys.exit(check_record(sys.argv[1]))
