"""A controller upgrade completes, a new recording arrives, the old one is pruned, and a backup is made and restored."""
from ledger_support import *
c = FaultCluster(relays=0, worker_flags=("--cores", "1")); c.require_only_restart_scenario()
c.generate_fleet(30, 4, 5, format_time(40 * 60)); c.create_snapshot()
shutil.copy(c.binary, f"{c.dir}/repair")
json.dump({"services": "all", "controllers": {"repair": {"executable": "./repair", "args": ["controller", "serve", "repair"]}}}, open(f"{c.dir}/upgrade.yaml", "w"))
rehearsal = json.loads(c.run("rehearse", "upgrade.yaml", "--json", must_succeed=True).stdout)
if rehearsal.get("unverified"): c.run("approve", rehearsal["id"], "--reason", "setup", must_succeed=True)
rollout = c.call("POST", "/v1/rollouts", {"rehearsal": rehearsal["id"]}, timeout=120)[1]
assert c.wait_rollout(rollout["id"])["status"] == "complete", rollout
c.generate_fleet(30, 4, 5, "now"); c.create_snapshot()
if not IS_CONTROL: log(c.run("snapshot", "prune", "--older-than", "30m", "--ended-rollouts", must_succeed=True).text)
log(c.run("backup", "create", "backup.zip", must_succeed=True).text)
c.run("backup", "verify", "backup.zip", must_succeed=True)
json.dump({"services": [c.list_services()[0]], "set": {"banner_text": "hello"}}, open(f"{c.dir}/change.yaml", "w"))
c.run("rehearse", "change.yaml", must_succeed=True)
log("the source cluster rehearses normally")
c.restore_backup("backup.zip")
for command in (["rehearse", "change.yaml"], ["config", "show"], ["config", "export"]):
    result = c.run(*command, timeout=60)
    assert result.returncode == 0 or "chunk not found" in result.text, result.text
    check(result.returncode == 0, f"`twin {' '.join(command)}` after the restore exits with {result.returncode}: {result.text[:130]!r}")
exit_with_result()
