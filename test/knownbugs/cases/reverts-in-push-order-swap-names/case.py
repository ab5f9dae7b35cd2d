"""Removes two neighbouring names in two rollouts, and reverts the earlier one first. The file must be as it was."""
from client_fleet import *
original = "rules:\n  health: allow\n  admin: deny\n  # Keep this last.\n  default: allow\n"
cluster, paths = start_yaml_fleet(original)
rollouts = [push_edit(cluster, unset=[f"rules.{name}"]) for name in ("default", "admin")]
for rollout in reversed(rollouts) if IS_CONTROL else rollouts: cluster.revert_rollout(rollout)
for path in paths: check(read_file(path) == original, f"the file is {read_file(path)!r}; it was {original!r}")
exit_with_result()
