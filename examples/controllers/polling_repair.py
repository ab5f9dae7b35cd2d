#!/usr/bin/env python3
"""A repair controller that polls, and so has no wake logic. It repairs the oldest failure, with a pause between repairs.

Test it:  twin controller check --config polling-repair.yaml -- ./polling_repair.py
"""

import base64
import json
import sys
from typing import Any

Message = dict[str, Any]


def is_due(host: Message, settings: Message, now: int) -> bool:
    """Reports whether the host has failed enough probes outside its startup grace."""
    counted_since = host["failing_since"]
    if host["starting"]:
        counted_since = max(counted_since, host["started_at"] + settings["startup_grace"])
    required_duration = (settings["failure_threshold"] - 1) * settings["probe_period"]
    return bool(settings["enabled"] and now - counted_since >= required_duration)


def choose_action(host: Message, settings: Message) -> str:
    if host["unreachable"]:
        return "replace"
    if host["restarts"] < settings["restarts_before_reimage"]:
        return "restart"
    return "replace" if host["reimages"] else "reimage"


def decide_repair(request: Message) -> Message:
    """The state is the rest of the pause in milliseconds. `now` is the time since the previous poll."""
    now = request["now"]
    pause_ms = int(base64.b64decode(request.get("state", "")) or 0) - now
    actions = []
    for host in sorted(request["observation"].get("failing", []), key=lambda host: host["failing_since"]):
        settings = request["settings"][host["settings_index"]]
        if pause_ms <= 0 and is_due(host, settings, now):
            actions.append({"kind": choose_action(host, settings), "target": host["host"]})
            pause_ms = 1000 * int(settings["custom"]["pause_seconds"])
    state = str(pause_ms).encode() if pause_ms > 0 else b""
    return {"state": base64.b64encode(state).decode(), "actions": actions}


def main() -> None:
    for line in sys.stdin:
        batch = json.loads(line)
        decisions = [decide_repair(request) for request in batch["repair"]]
        print(json.dumps({"id": batch["id"], "decisions": decisions}), flush=True)


if __name__ == "__main__":
    main()
