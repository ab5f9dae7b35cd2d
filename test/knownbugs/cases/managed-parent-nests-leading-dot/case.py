"""Pushes the diff that adds the name .webp to a mapping which an earlier, reverted rollout has made managed."""
from client_fleet import *
old_text = "mime:\n  .png: image/png\n"
new_text = old_text + "  .webp: image/webp\n"
cluster, paths = start_yaml_fleet(old_text)
if not IS_CONTROL: cluster.revert_rollout(push_edit(cluster, unset=["mime"]))
for name, text in ("old.yaml", old_text), ("new.yaml", new_text):
    with open(f"{cluster.dir}/{name}", "w") as file: file.write(text)
diff = cluster.run("change", "diff", "old.yaml", "new.yaml", "--service", "web")
if diff.returncode == 2 and not IS_CONTROL: exit_with_result()
assert diff.returncode == 0, diff.text
cluster.complete_rollout({**yaml.safe_load(diff.stdout), "rollout": ONE_STAGE})
for path in paths: check(yaml.safe_load(read_file(path)) == yaml.safe_load(new_text), f"the file is {read_file(path)!r}; expected {new_text!r}")
exit_with_result()
