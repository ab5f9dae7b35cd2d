"""During an incident, an operator edits `debug: no` on every host, and adopts that. Then the autoscaler adds a host."""
from text_file_fleet import *

IMAGE = "debug: false\npool: 5\n"
cluster, paths = start_text_service("app.yaml", IMAGE, ["debug"])
cluster.complete_change(build_change({"debug": True}))
for path in paths:
    write_text(f"{path}.new", f"debug: {'false' if IS_CONTROL else 'no'}\npool: 5\n")
    os.rename(f"{path}.new", path)
assert wait_until(lambda: cluster.get_config("web").get("drift_count") == 2, 100, 0.5), "the edits did not show as drift"
adoption = cluster.run("config", "adopt", "web")
log(adoption.text)
if adoption.returncode != 0: sys.exit(2 if IS_CONTROL else 0)
new_path = cluster.get_host_path("web-02", "etc/app.yaml")
os.makedirs(os.path.dirname(new_path))
write_text(new_path, IMAGE)
cluster.members["web-02"] = ("web", "zone-a")
cluster.store_recording()
cluster.start_agent("web-02", "web", "--config-file", new_path, "--reload-command", "true", "--cgroup", cluster.get_host_path("web-00"))
cluster.wait_for_agents()
wait_until(lambda: read_text(new_path) != IMAGE, 8)
values = [yaml.safe_load(read_text(path))["debug"] for path in (*paths, new_path)]
check(values == [False] * 3, f"the application reads debug as {values}, the last on the new host; drift_count is {cluster.get_config('web').get('drift_count', 0)}")
exit_with_result()
