"""rollout_fleet with two agents whose config file is given as text."""
from rollout_fleet import *


def start_text_service(file_name, text, keys):
    """Returns the cluster and the paths of the config files of web's hosts. keys are declared as inert."""
    cluster = RolloutCluster()
    hosts, cluster.fleet_config = cluster.add_hosts("web", 2), build_fleet_config(keys)
    cluster.store_recording()
    paths = [cluster.get_host_path(host, f"etc/{file_name}") for host in hosts]
    for host, path in zip(hosts, paths):
        os.makedirs(os.path.dirname(path))
        write_text(path, text)
        write_text(cluster.get_host_path(host, "cpu.stat"), "usage_usec 0\n")
        cluster.start_agent(host, "web", "--config-file", path, "--reload-command", "true", "--cgroup", cluster.get_host_path(host))
    cluster.wait_for_agents()
    return cluster, paths


def read_text(path):
    with open(path) as file: return file.read()


def write_text(path, text):
    with open(path, "w") as file: file.write(text)
