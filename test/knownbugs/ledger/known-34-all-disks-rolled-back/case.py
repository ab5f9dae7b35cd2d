"""A token is revoked after the disks were copied. The copies are then put back."""
from ledger_support import *
c = FaultCluster(workers=0, relays=0); assert wait_until(c.is_recovered)
def restart_servers(change_directory, indexes):
    for index in range(3): c.stop_process(f"server-{index}")
    for index in indexes: change_directory(c.get_server_path(index))
    for index in range(3): c.start_server(index)
    assert wait_until(c.is_recovered)
def restore_copy(path): shutil.rmtree(path); os.rename(path + ".copy", path)
assert c.call("POST", "/v1/tokens", {"name": "leaked", "role": "viewer"})[0] == 200
restart_servers(lambda path: shutil.copytree(path, path + ".copy"), range(3))
assert c.call("DELETE", "/v1/tokens/leaked")[0] == 200
assert wait_until(lambda: len({replica["applied_index"] for replica in c.call("GET", "/v1/status")[1]["replicas"]}) == 1)
restart_servers(restore_copy, range(2 if IS_CONTROL else 3))
names = [token["name"] for token in c.call("GET", "/v1/tokens")[1]["tokens"]]
check("leaked" not in names, f"the valid tokens are {names}")
exit_with_result()
