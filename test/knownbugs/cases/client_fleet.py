"""Helpers for the cases about clients and agents' config files. An uncaught exception is a failed setup, and exits with 2."""
from record_fleet import *

ONE_STAGE = build_stages(("100%", "1s"))


def start_logging_fleet(levels):
    """Returns a cluster and the two hosts of web, whose files have levels at logging.level."""
    cluster = GateCluster(policy={"max_service_percent": 100})
    hosts = cluster.add_hosts("web", 2)
    cluster.fleet_config = {"keys": {"logging": {"inert": True}}}
    cluster.store_recording()
    cluster.start_agents(hosts, config={"logging": {"level": levels}})
    return cluster, hosts


def push_edit(cluster, **edit): return cluster.complete_rollout({"services": ["web"], "rollout": ONE_STAGE, **edit})
def read_levels(cluster, host): return cluster.read_config(host)["logging"]["level"]


def start_yaml_fleet(text, host_count=2):
    """Returns a cluster and the paths of the YAML files of web's hosts. The top-level keys of text are inert."""
    cluster = GateCluster(policy={"max_service_percent": 100})
    hosts = cluster.add_hosts("web", host_count)
    cluster.fleet_config = {"keys": {key: {"inert": True} for key in yaml.load(text, yaml.BaseLoader)}}
    cluster.store_recording()
    paths = [cluster.get_host_path(host, "etc/app.yaml") for host in hosts]
    for host, path in zip(hosts, paths):
        os.makedirs(os.path.dirname(path))
        with open(path, "w") as file: file.write(text)
        with open(cluster.get_host_path(host, "cpu.stat"), "w") as file: file.write("usage_usec 0\n")
        cluster.start_agent(host, "web", "--cgroup", cluster.get_host_path(host), "--config-file", path, "--reload-command", "true")
    cluster.wait_for_agents()
    return cluster, paths


def read_file(path):
    with open(path) as file: return file.read()
