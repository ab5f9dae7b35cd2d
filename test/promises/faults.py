"""Kills, pauses and cuts off processes, and replaces their disks."""
import json
import os
import shutil
import signal
import time

import fleet
from cluster import SERVER_COUNT, read_text, wait_until

COMMON_ACTIONS = ["kill", "kill", "terminate", "pause", "cut", "cut-outbound", "cut-inbound"]
DISK_ACTIONS = ["old-disk", "empty-disk"]


def find_leader(cluster):
    leader = cluster.send_request("admin", "GET", "/v1/status", timeout=2)[1].get("leader")
    return next((name for name, route in cluster.routes.items() if route == leader), None)


def select_fault(cluster, rng, role):
    """Returns the action, its targets and its duration in seconds."""
    actions, durations = COMMON_ACTIONS, [0.3, 1.5, 4, 7]
    if role == "server":
        targets = rng.sample(cluster.list_names(role), rng.choice([1, 1, 2, 2, 3, SERVER_COUNT]))
        leader = find_leader(cluster)
        if leader and leader not in targets and rng.random() < 0.6:
            targets[0] = leader
        # Promise 2 allows two damaged disks at a time.
        if len(targets) <= SERVER_COUNT // 2 and cluster.is_ledger_recovered():
            actions = actions + 2 * DISK_ACTIONS
    elif role == "agent":
        targets = rng.sample([host for host in fleet.HOSTS if not host.startswith("idle")], rng.choice([1, 1, 2, 3]))
        actions, durations = actions + DISK_ACTIONS + ["reimage", "old-image"], [0.3, 2, 5, 14, 25]
    elif role == "controller":
        targets, durations = rng.sample(["controller-0", "controller-1"], rng.choice([1, 1, 2])), [0.3, 4, 12]
    else:
        targets = rng.sample(cluster.list_names(role), rng.choice([1, 1, 2]))
        actions = actions + (DISK_ACTIONS if role == "worker" else [])
    return rng.choice(actions), targets, rng.choice(durations)


def save_disk(cluster, name):
    """Copies the disk of a process at its first stop, for the old-disk faults."""
    directory = cluster.get_data_directory(name)
    if os.path.exists(directory) and not os.path.exists(directory + ".old"):
        shutil.copytree(directory, directory + ".old")
        if name in fleet.HOSTS:
            shutil.copy(cluster.get_config_path(name), directory + ".old-config")


def replace_disk(cluster, name, action):
    directory = cluster.get_data_directory(name)
    shutil.rmtree(directory, ignore_errors=True)
    if action.startswith("old"):
        shutil.copytree(directory + ".old", directory)
    if action == "old-image":
        cluster.replace_config(name, read_text(directory + ".old-config"), action)
    elif action == "reimage":
        cluster.replace_config(name, json.dumps(fleet.create_image_config(name)), action)


def restart_processes(cluster, action, targets, duration):
    for name in targets:
        cluster.stop_process(name, signal.SIGTERM if action == "terminate" else signal.SIGKILL)
    time.sleep(0.2)  # The reload command of a killed agent must end before its file is replaced.
    for name in targets:
        cluster.record_agent_events(name)
        save_disk(cluster, name)
        if action not in COMMON_ACTIONS:
            replace_disk(cluster, name, action)
    cluster.load_stopped.wait(duration)
    for name in targets:
        cluster.start_process(name)


def cut_links(cluster, action, targets, duration):
    def is_cut(sender, receiver):
        return (sender in targets) != (receiver in targets) and action in ("cut", "cut-outbound" if sender in targets else "cut-inbound")
    cluster.network.cuts.append(is_cut)
    start = time.time()
    cluster.load_stopped.wait(duration)
    cluster.write_record("cut", start=start, targets=targets)
    cluster.network.cuts.remove(is_cut)


def inject_fault(cluster, rng, role):
    action, targets, duration = select_fault(cluster, rng, role)
    if not cluster.reserve_processes(targets):
        return
    start = time.time()
    try:
        if action == "pause":
            for name in targets:
                cluster.processes[name].send_signal(signal.SIGSTOP)
            cluster.load_stopped.wait(duration)
            for name in targets:
                cluster.processes[name].send_signal(signal.SIGCONT)
        elif action.startswith("cut"):
            cut_links(cluster, action, targets, duration)
        else:
            restart_processes(cluster, action, targets, duration)
        cluster.write_record("fault", start=start, role=role, action=action, targets=targets)
    finally:
        cluster.reserved_names.difference_update(targets)
    if role == "server" and action in DISK_ACTIONS:
        wait_until(cluster.is_ledger_recovered, 30)
