package kubernetes

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

const repositoryRoot = "../.."

// installation is twin, a control plane and the chart, as the first block of the guide leaves them.
type installation struct {
	*reviewtest.Repository
	plane                       *controlPlane
	twin                        *localcluster.Cluster
	executable                  string
	webhookAddress, httpAddress string
	stopController              func()
	// relays is empty unless the chart has stages.
	relays []string
}

// listGuideBlocks returns the blocks of a page of the guide that are marked "sh kubernetes".
func listGuideBlocks(name string) (scripts []string) {
	page := string(testsupport.RequireValue(os.ReadFile(repositoryRoot + "/docs/guides/" + name + ".md")))
	for _, block := range regexp.MustCompile("(?s)```sh kubernetes\n(.*?)```").FindAllStringSubmatch(page, -1) {
		scripts = append(scripts, block[1])
	}
	return scripts
}

func requireControlPlane(t testing.TB) {
	reviewtest.RequirePrograms(t, "etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "helm", "curl", "jq")
}

func install(t testing.TB, options localcluster.Options, fleetDirectory string) *installation {
	i := &installation{
		Repository: reviewtest.NewRepository(t), twin: clustertest.Start(t, options), executable: filepath.Join(t.TempDir(), "twin-kubernetes"),
		webhookAddress: reserveAddress(t), httpAddress: reserveAddress(t),
	}
	if output, err := exec.Command("go", "build", "-C", repositoryRoot+"/adapters", "-o", i.executable, "./kubernetes").CombinedOutput(); err != nil {
		t.Fatalf("build the controller: %v\n%s", err, output)
	}
	i.plane = startControlPlane(t, i.Repository)
	i.Environment = append(i.Environment, "TWIN_CONFIG="+i.twin.ClientConfigPath, "FLEET="+fleetDirectory,
		"CHART="+testsupport.RequireValue(filepath.Abs(repositoryRoot+"/packaging/helm/twin-kubernetes")))
	i.Run(`twin policy apply <(echo '` + reviewtest.AnyAge + `'); twin snapshot create "$FLEET"`)
	i.Write("twin-values.yaml", fmt.Sprintf("image: twin\nwebhook: {url: 'https://%s', exemptGroups: [on-call]}\nimporter: {enabled: true, prometheus: 'http://127.0.0.1:1'}", i.webhookAddress))
	script := listGuideBlocks("kubernetes")[0]
	for _, relay := range i.twin.ListProcesses(pki.RoleRelay) {
		i.relays = append(i.relays, relay.Address)
	}
	if len(i.relays) > 0 {
		i.Environment = append(i.Environment, "RELAYS="+strings.Join(i.relays, ","), "AUTHORITY="+i.twin.Directory.AuthorityPath())
		script += listGuideBlocks("kubernetes-stages")[0] + "rm -r twin-agent\n"
	}
	i.Run(script + "rm twin-values.yaml")
	i.startController(t)
	return i
}

// writeAccountKubeconfig returns a kubeconfig with the permissions that the chart gives a pod.
func (i *installation) writeAccountKubeconfig(account string) string {
	return i.plane.writeKubeconfig(account, strings.TrimSpace(i.Run("kubectl create token --namespace twin "+account)))
}

// startController does what a kubelet would: it runs the controller with the chart's account and Secrets.
func (i *installation) startController(t testing.TB) {
	mountSecret := func(secret, key string) string {
		return i.plane.writeFile(key, []byte(i.Run(fmt.Sprintf(`kubectl get secret --namespace twin %s --output json | jq -r '.data[%q] | @base64d'`, secret, key))))
	}
	arguments := []string{
		"serve", "--kubeconfig", i.writeAccountKubeconfig("twin-webhook"), "--listen", i.webhookAddress, "--http-listen", i.httpAddress,
		"--tls-cert", mountSecret("twin-webhook-tls", "tls.crt"), "--tls-key", mountSecret("twin-webhook-tls", "tls.key"),
	}
	if len(i.relays) > 0 {
		mountSecret("twin-agent-credentials", "ca.pem")
		credentials := filepath.Dir(mountSecret("twin-agent-credentials", "identity.pem"))
		arguments = append(arguments, "--relays", strings.Join(i.relays, ","), "--credentials", credentials, "--namespace", "twin")
	}
	environment := []string{"TWIN_CONFIG=" + mountSecret("twin-webhook-client", "client.yaml"), "TMPDIR=" + t.TempDir()}
	i.stopController = startProcess(t, environment, i.executable, arguments...)
	waitUntilSucceeds(t, i.Repository, "curl --fail --silent http://"+i.httpAddress+"/readyz")
}

// waitUntilEnforcing returns once the API server refuses an unreviewed workload in the namespace shop.
func (i *installation) waitUntilEnforcing(t testing.TB) {
	waitUntilSucceeds(t, i.Repository, "! kubectl create deployment probe --namespace shop --image probe --dry-run=server")
}

// reviewEdit commits the working tree, and requires the exit code of its review. It returns the ID of the rehearsal.
func (i *installation) reviewEdit(exitCode int) string {
	i.Commit()
	var review api.Review
	if err := json.Unmarshal([]byte(i.Expect(exitCode, "twin review HEAD^ HEAD --json")), &review); err != nil {
		panic(err)
	}
	return review.Rehearsal.ID
}

// approveEdit commits the working tree, and approves its review, which must need that.
func (i *installation) approveEdit() { i.approveReview(i.reviewEdit(1)) }

// approveReview also waits for the rehearsals that an admission needs, which can outlast the retries of kubectl and Helm.
func (i *installation) approveReview(id string) {
	i.Run("twin approve --reason test " + id + "; twin review HEAD^ HEAD")
}

// waitUntilRehearsed returns once the webhook no longer asks a dry run of apply to be repeated.
func (i *installation) waitUntilRehearsed(t testing.TB) {
	waitUntilSucceeds(t, i.Repository, "! grep 'is being rehearsed' <<<$("+apply+" --dry-run=server 2>&1)")
}

// step is a part of a test, which continues from the state that the earlier ones have left.
type step struct {
	name string
	run  func(*testing.T, *installation)
}

// runSteps stops at the first step that fails.
func (i *installation) runSteps(t *testing.T, steps ...step) {
	for _, current := range steps {
		hasPassed := t.Run(current.name, func(t *testing.T) {
			defer func(parent *reviewtest.Repository) { i.Repository = parent }(i.Repository)
			i.Repository = i.ForTest(t)
			current.run(t, i)
		})
		if !hasPassed {
			return
		}
	}
}
