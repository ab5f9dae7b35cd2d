// Package kubernetes runs twin-kubernetes against a real control plane on loopback, which has no nodes.
// Its tests are skipped unless etcd, kube-apiserver, kube-controller-manager, kubectl and helm are on the PATH.
package kubernetes

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

const adminToken = "admin-token"

// reserveAddress avoids the ephemeral ports, which any outgoing connection may take before the process listens.
func reserveAddress(t testing.TB) string {
	address, release, err := localcluster.ReserveAddress()
	testsupport.RequireNoError(t, err)
	t.Cleanup(release)
	return address
}

// startProcess runs a program with only the given environment until the test ends, or until stop is called.
func startProcess(t testing.TB, environment []string, name string, arguments ...string) (stop func()) {
	log := testsupport.RequireValue(os.CreateTemp(t.TempDir(), "log"))
	command := exec.Command(name, arguments...)
	command.Stdout, command.Stderr, command.Env = log, log, append([]string{"HOME=" + t.TempDir()}, environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testsupport.RequireNoError(t, command.Start())
	stop = func() {
		if command.ProcessState == nil {
			_ = command.Process.Kill()
			_ = command.Wait()
		}
	}
	t.Cleanup(func() {
		stop()
		log.Close()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s:\n%s", filepath.Base(name), text[max(len(text)-1500, 0):])
		}
	})
	return stop
}

// waitUntilSucceeds repeats a script until its exit code is 0.
func waitUntilSucceeds(t testing.TB, r *reviewtest.Repository, script string) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for output := r.Try(script); output.ExitCode != 0; output = r.Try(script) {
		if time.Now().After(deadline) {
			t.Fatalf("%s does not succeed: %s%s", script, output.Stdout, output.Stderr)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

type controlPlane struct {
	directory, address string
}

func (p *controlPlane) writeFile(name string, content []byte) string {
	path := filepath.Join(p.directory, name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		panic(err)
	}
	return path
}

// writeKubeconfig returns the path of a kubeconfig for the bearer of token.
func (p *controlPlane) writeKubeconfig(name, token string) string {
	return p.writeFile(name+".kubeconfig", fmt.Appendf(nil, `---
{apiVersion: v1, kind: Config, current-context: test, contexts: [{name: test, context: {cluster: test, user: test}}],
  clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}], users: [{name: test, user: {token: %q}}]}`,
		p.address, filepath.Join(p.directory, "apiserver.crt"), token))
}

// startControlPlane makes it the cluster of the repository's commands, as an administrator.
func startControlPlane(t testing.TB, r *reviewtest.Repository) *controlPlane {
	p := &controlPlane{t.TempDir(), reserveAddress(t)}
	_, port, _ := net.SplitHostPort(p.address)
	etcdURL, peerURL := "http://"+reserveAddress(t), "http://"+reserveAddress(t)
	startProcess(t, nil, "etcd", "--data-dir", filepath.Join(p.directory, "etcd"), "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL)
	key := x509.MarshalPKCS1PrivateKey(testsupport.RequireValue(rsa.GenerateKey(rand.Reader, 2048)))
	keyPath := p.writeFile("accounts.key", pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: key}))
	startProcess(t, nil, "kube-apiserver", "--etcd-servers", etcdURL, "--bind-address", "127.0.0.1", "--advertise-address", "127.0.0.1",
		"--secure-port", port, "--cert-dir", p.directory, "--endpoint-reconciler-type", "none", "--service-cluster-ip-range", "10.0.0.0/24",
		"--service-account-issuer", "https://127.0.0.1", "--service-account-key-file", keyPath, "--service-account-signing-key-file", keyPath,
		"--token-auth-file", p.writeFile("tokens.csv", []byte(adminToken+",admin,1,system:masters\n")), "--authorization-mode", "RBAC",
		"--feature-gates", "WatchList=false")
	kubeconfig := p.writeKubeconfig("admin", adminToken)
	r.Environment = append(r.Environment, "KUBECONFIG="+kubeconfig)
	waitUntilSucceeds(t, r, "kubectl get --raw /readyz")
	// Each controller has its own service account, as in a cluster of kubeadm.
	startProcess(t, nil, "kube-controller-manager", "--kubeconfig", kubeconfig, "--secure-port", "0", "--leader-elect=false", "--kube-api-qps", "500", "--kube-api-burst", "500", "--use-service-account-credentials",
		"--service-account-private-key-file", keyPath, "--horizontal-pod-autoscaler-sync-period", "1s",
		"--controllers", "deployment,replicaset,horizontalpodautoscaling,garbagecollector,namespace,serviceaccount,root-ca-cert-publisher")
	return p
}
