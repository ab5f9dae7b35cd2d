"""Pushes the diff of an application's file that gets a new section. The diff must be an error, or hosts must get the new file."""
from client_fleet import *
old_text = "mode: old\n"
new_text = old_text + ("scaler" if IS_CONTROL else "autoscaler") + ":\n  max_hosts: 80\n"
cluster, paths = start_yaml_fleet(old_text)
for name, text in ("old.yaml", old_text), ("new.yaml", new_text):
    with open(f"{cluster.dir}/{name}", "w") as file: file.write(text)
diff = cluster.run("change", "diff", "old.yaml", "new.yaml", "--service", "web")
if diff.returncode == 2 and not IS_CONTROL: exit_with_result()
assert diff.returncode == 0, diff.text
cluster.fleet_config["keys"]["scaler"] = {"inert": True}
cluster.store_recording()
cluster.complete_rollout({**yaml.safe_load(diff.stdout), "rollout": build_stages((1, "1s"))})
for path in paths: check(yaml.safe_load(read_file(path)) == yaml.safe_load(new_text), f"the file is {read_file(path)!r}; expected {new_text!r}")
exit_with_result()
