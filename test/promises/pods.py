"""A Kubernetes control plane without nodes, two replicas of twin-kubernetes, and the clients of the Deployment cart."""
import base64
import http.client
import json
import ssl
import threading
import time

import fleet
from cluster import FINAL_ROLLOUT_STATUSES, wait_until, write_text

ADMIN_TOKEN = "admin-token"
PODS_PATH = "/api/v1/namespaces/shop/pods"


def format_deployment(image):
    probe = {"httpGet": {"path": "/", "port": 80}}
    container = {"name": "cart", "image": image, "resources": {"limits": {"cpu": "1", "memory": "1Gi"}}, "livenessProbe": probe, "readinessProbe": probe}
    return json.dumps({"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "cart", "namespace": "shop"}, "spec": {
        "replicas": fleet.POD_COUNT, "selector": {"matchLabels": {"app": "cart"}}, "strategy": {"rollingUpdate": {"maxUnavailable": 0, "maxSurge": 2}},
        "template": {"metadata": {"labels": {"app": "cart"}}, "spec": {"containers": [container]}}}})


class Pods:
    def __init__(self, cluster, clients, chart):
        self.cluster, self.clients, self.chart = cluster, clients, chart
        self.directory, self.repository, self.running = f"{cluster.directory}/kubernetes", f"{cluster.directory}/repository", set()

    def run_setup(self, *arguments, **options):
        return self.cluster.run_command(*arguments, is_required=True, **options).stdout

    def write_kubeconfig(self, name, address, token):
        return write_text(f"{self.directory}/{name}.kubeconfig", json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test", "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "clusters": [{"name": "test", "cluster": {"server": f"https://{address}", "certificate-authority": f"{self.directory}/apiserver.crt"}}],
            "users": [{"name": "test", "user": {"token": token}}]}))

    def start_control_plane(self):
        cluster, key = self.cluster, f"{self.directory}/accounts.key"
        cluster.create_route("apiserver")
        address, client_url, peer_url = cluster.addresses["apiserver"], *("http://" + cluster.allocate_address() for _ in range(2))
        tokens = write_text(f"{self.directory}/tokens.csv", f"{ADMIN_TOKEN},admin,1,system:masters\n")
        self.run_setup("openssl", "genrsa", "-out", key, "2048")
        cluster.start_process("etcd", "etcd", "--data-dir", f"{self.directory}/etcd", "--listen-client-urls", client_url, "--advertise-client-urls", client_url,
                              "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url, "--initial-cluster", f"default={peer_url}")
        cluster.start_process("apiserver", "kube-apiserver", "--etcd-servers", client_url, "--bind-address", cluster.ip, "--advertise-address", cluster.ip,
                              "--secure-port", address.split(":")[1], "--cert-dir", self.directory, "--endpoint-reconciler-type", "none",
                              "--service-cluster-ip-range", "10.0.0.0/24", "--service-account-issuer", f"https://{address}", "--service-account-key-file", key,
                              "--service-account-signing-key-file", key, "--token-auth-file", tokens, "--authorization-mode", "RBAC",
                              "--feature-gates", "WatchList=false")
        kubeconfig = cluster.environment["KUBECONFIG"] = self.write_kubeconfig("admin", address, ADMIN_TOKEN)
        if not wait_until(lambda: cluster.run_command("kubectl", "get", "--raw", "/readyz").returncode == 0, 120):
            raise RuntimeError("kube-apiserver is not ready after 120 s")
        self.tls = ssl.create_default_context(cafile=f"{self.directory}/apiserver.crt")
        cluster.start_process("controller-manager", "kube-controller-manager", "--kubeconfig", kubeconfig, "--secure-port", "0", "--leader-elect=false",
                              "--use-service-account-credentials", "--service-account-private-key-file", key,
                              "--controllers", "deployment,replicaset,garbagecollector,namespace,serviceaccount")

    def start_controllers(self):
        cluster, names = self.cluster, ["controller-0", "controller-1"]
        addresses = {name: cluster.allocate_address() for name in names}
        service = cluster.network.start_proxy(cluster.allocate_address(), addresses)
        self.run_setup("kubectl", "create", "namespace", "twin")
        self.run_setup("helm", "install", "twin", self.chart, "--namespace", "twin", "--set", "image=twin", "--set", f"webhook.url=https://{service}",
                       "--set", "stages.relays={%s}" % cluster.routes["relay-0"])
        self.run_setup("twin", "certificate", "issue", "--authority", "files/authority", "--role", "agent", "--name", "kubernetes", "--hosts", "*",
                       "--out", "credentials/kubernetes")
        secret = json.loads(self.run_setup("kubectl", "get", "secret", "--namespace", "twin", "twin-webhook-tls", "--output", "json"))["data"]
        certificate, key = (write_text(f"{self.directory}/{name}", base64.b64decode(secret[name]).decode()) for name in ("tls.crt", "tls.key"))
        token = self.run_setup("kubectl", "create", "token", "--namespace", "twin", "twin-webhook", "--duration", "24h").strip()
        for name in names:
            cluster.start_process(name, "twin-kubernetes", "serve", "--kubeconfig", self.write_kubeconfig(name, cluster.routes["apiserver"], token),
                                  "--listen", addresses[name], "--http-listen", cluster.allocate_address(), "--tls-cert", certificate, "--tls-key", key,
                                  "--relays", cluster.format_routes("relay"), "--credentials", "credentials/kubernetes", "--namespace", "twin",
                                  TWIN_TOKEN=cluster.tokens["webhook"])

    def install_deployment(self):
        self.start_control_plane()
        self.start_controllers()
        threading.Thread(target=self.watch_pods, daemon=True).start()
        write_text(f"{self.repository}/twin-review.yaml", "change: {rollout: [{budget: 1, bake: 1s}, {budget: 25%, bake: 1s}], envelope: {cpu_cost: 1.1, startup_time: 1.1}}\n")
        self.run_setup("git", "init", "--quiet", cwd=self.repository)
        self.commit_image("cart:0")
        self.run_setup("kubectl", "create", "namespace", "shop")
        self.run_setup("kubectl", "apply", "--server-side", "--filename", "-", stdin=format_deployment("cart:0"))
        self.run_setup("kubectl", "label", "namespace", "shop", "twin-gate=stage")
        probe = ["kubectl", "create", "deployment", "probe", "--namespace", "shop", "--image", "probe", "--dry-run=server"]
        if not wait_until(lambda: "no review" in self.cluster.run_command(*probe).stderr and len(self.running) == fleet.POD_COUNT, 60):
            raise RuntimeError("the webhook or the pods are not ready after 60 s")

    def send_request(self, method, path, body=None):
        connection = http.client.HTTPSConnection(self.cluster.addresses["apiserver"], context=self.tls)
        connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {ADMIN_TOKEN}", "Content-Type": "application/merge-patch+json"})
        return connection.getresponse()

    def watch_pods(self):
        """Records each version of each pod in etcd's order, and reports the status of the released ones, as a kubelet would."""
        for line in self.send_request("GET", PODS_PATH + "?watch=true&timeoutSeconds=86400"):
            event = json.loads(line)
            pod = event["object"]
            name, image = pod["metadata"]["name"], pod["spec"]["containers"][0]["image"]
            is_running = event["type"] != "DELETED" and not pod["spec"].get("schedulingGates") and "deletionTimestamp" not in pod["metadata"]
            self.cluster.write_record("pod", name=name, image=image, is_running=is_running)
            if is_running and name not in self.running:
                threading.Timer(0.3, self.report_status, [name, image]).start()
            (self.running.add if is_running else self.running.discard)(name)

    def report_status(self, name, image):
        is_ready = fleet.BAD_PREFIX not in image
        container = {"name": "cart", "image": image, "imageID": "", "ready": is_ready, "restartCount": int(not is_ready),
                     "state": {"running": {}} if is_ready else {"waiting": {"reason": "CrashLoopBackOff"}}}
        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(is_ready)}], "containerStatuses": [container]}
        self.send_request("PATCH", f"{PODS_PATH}/{name}/status", {"status": status}).read()

    def commit_image(self, image):
        write_text(f"{self.repository}/cart.yaml", format_deployment(image))
        self.run_setup("git", "add", "--all", cwd=self.repository)
        self.run_setup("git", "-c", "user.name=Test", "-c", "user.email=test@example.com", "commit", "--quiet", "--allow-empty", "--message", image, cwd=self.repository)

    def read_image(self):
        deployment = json.load(self.send_request("GET", "/apis/apps/v1/namespaces/shop/deployments/cart"))
        return deployment["spec"]["template"]["spec"]["containers"][0]["image"]

    def count_updates(self):
        return len(json.load(self.send_request("GET", "/api/v1/namespaces/twin/configmaps?labelSelector=twin.internal/holds-pods"))["items"])

    def record_deployment(self):
        image = self.read_image()
        self.cluster.write_record("deployment", image=image, update_count=self.count_updates())
        return image

    def apply_image(self, image):
        result = self.cluster.run_command("kubectl", "apply", "--server-side", "--filename", "-", stdin=format_deployment(image))
        self.cluster.write_record("apply", image=image, exit_code=result.returncode)
        return result

    def update_image(self, rng):
        """Reviews and applies a new image, and halts, resumes or reverts its rollout."""
        cluster, clients = self.cluster, self.clients
        if self.count_updates():
            return
        image = f"cart:{fleet.BAD_PREFIX if rng.random() < 0.2 else 'v'}{next(cluster.numbers)}"
        self.commit_image(self.record_deployment())
        self.commit_image(image)
        if rng.random() < 0.3:
            self.apply_image(image + "-unreviewed")
        review = cluster.run_command("twin", "review", "HEAD^", "HEAD", "--json", actor="shop-pipeline", cwd=self.repository)
        if review.returncode > 1 or not review.stdout:
            return
        rehearsal_id = json.loads(review.stdout)["rehearsal"]["id"]
        if json.loads(review.stdout).get("needs_approval"):
            clients.send("shop-owner", "POST", f"/v1/rehearsals/{rehearsal_id}/approve", {"reason": "load"})
        wait_until(lambda: "lacks required" in (result := self.apply_image(image)).stderr or result.returncode == 0, 15, 2)
        for rollout in clients.read("/v1/rollouts?service=cart")["rollouts"]:
            if rollout["status"] in FINAL_ROLLOUT_STATUSES:
                continue
            if self.read_image() != image and not self.count_updates():
                clients.send("on-call", "POST", f"/v1/rollouts/{rollout['id']}/abort", {})
            elif clients.wait_for_end(rollout["id"], rng.uniform(1, 8)) is False:
                if rng.random() < 0.6:
                    clients.send_halt(rollout["id"])
                    time.sleep(5)
                if rng.random() < 0.25:
                    halts = clients.read(f"/v1/rollouts/{rollout['id']}")["halts"]
                    clients.send("shop-owner", "POST", f"/v1/rollouts/{rollout['id']}/revert", {"halts": [halt["id"] for halt in halts]})

    def delete_pod(self, rng):
        if names := sorted(self.running):
            name = rng.choice(names)
            self.cluster.write_record("pod_deletion", name=name)
            self.send_request("DELETE", f"{PODS_PATH}/{name}").read()

    def record_final_state(self):
        wait_until(lambda: not self.count_updates() and len(self.running) == fleet.POD_COUNT, 60, 1)
        self.record_deployment()
