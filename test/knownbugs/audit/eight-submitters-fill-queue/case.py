"""Eight submitters flood the default queue at three priorities, one after another. A new submitter must find room. The control has two."""
from gate_fleet import *
c = GateCluster(workers=0)
c.add_hosts("web", 4); c.store_recording()
def submit_rehearsal(token, priority): return c.call("POST", "/v1/rehearsals", {"change": {"services": ["web"], "set": SLOW_START}, "priority": priority}, token)
for index in range(2 if IS_CONTROL else 8):
    token = c.create_token(f"pipeline-{index}")
    for priority in ("batch", "normal", "urgent"):
        while (status := submit_rehearsal(token, priority)[0]) == 200: pass
        assert status == 429, status
status, reply = submit_rehearsal(c.create_token("new"), "urgent")
assert status in (200, 429), reply
check(status == 200, f"the first request of a new submitter got {status} {reply.get('error', '')}")
exit_with_result()
