"""A key is declared secret in the current fleet.yaml, and a change of it is rehearsed on an older snapshot."""
from operator_cluster import *
from ledger_support import format_time
VALUE = "postgres://app:hunter2@db"
c = OperatorCluster(servers=1, relays=0); c.require_only_restart_scenario()
c.generate_fleet(end=format_time(1800)); older = c.create_snapshot()
c.generate_fleet(); c.edit_fleet(lambda fleet: fleet.setdefault("keys", {}).update(db_dsn={"secret": True})); latest = c.create_snapshot()
c.write_file("change.yaml", json.dumps({"services": ["catalog"], "set": {"db_dsn": VALUE}}))
result = c.run("rehearse", "change.yaml", "--snapshot", latest if IS_CONTROL else older, "--json", token=c.create_token("ci"), must_succeed=True)
rehearsal, viewer = json.loads(result.stdout)["id"], c.create_token("reader", "viewer")
for suffix in ("", "/summary", "/input"):
    status, document = c.call("GET", f"/v1/rehearsals/{rehearsal}{suffix}", token=viewer)
    assert status == 200, document
    is_revealed = VALUE in json.dumps(document)
    check(not is_revealed, f"a viewer's GET /v1/rehearsals/ID{suffix} {'contains' if is_revealed else 'omits'} the secret value")
exit_with_result()
