"""Without a majority, the remaining server restarts with its intact disk. It accepts a halt, and is then asked for its state."""
from operator_cluster import *
c = OperatorCluster(); c.generate_fleet(); c.create_snapshot(); hosts = c.start_service_agents("catalog")
c.stop_process("server-1"); c.stop_process("server-2")
if not IS_CONTROL: c.stop_process("server-0", signal.SIGTERM); c.start_server(0)
assert wait_until(lambda: c.call("GET", "/healthz")[0] == 200)
time.sleep(3)
assert "has broadcast the halt" in c.call("POST", "/v1/halts", {"id": "incident", "all": True})[1]["error"]["message"]
assert wait_until(lambda: all("halted" in c.read_file(f"hosts/{host}/data/events.jsonl") for host in hosts))
for path in ("/v1/halts/incident", "/v1/halts", "/v1/status", "/metrics"):
    status, document = c.call("GET", path)
    assert status in (200, 503), document
    check(status == 200, f"GET {path} without a majority answers {status}")
exit_with_result()
