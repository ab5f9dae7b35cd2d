// Package review runs `twin review` on git repositories.
package review

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

const reviewLocally = `twin review HEAD^ HEAD --local "$FLEET"`

// newRepository returns an empty one whose $FLEET has the services web and api.
func newRepository(t *testing.T) *reviewtest.Repository {
	r := reviewtest.NewRepository(t)
	r.Environment = append(r.Environment, "FLEET="+reviewtest.WriteFleet(t, reviewtest.RecordingEnd, "api", "web"))
	return r
}

func newPlainRepository(t *testing.T) *reviewtest.Repository {
	r := newRepository(t)
	r.Write("deploy/web.yaml", reviewtest.FormatDeployment("web"))
	r.Write("deploy/api.yaml", reviewtest.FormatDeployment("api"))
	r.Commit()
	return r
}

// reviewEdit commits the working tree, and requires the exit code of its local review and each of texts in the output.
func reviewEdit(r *reviewtest.Repository, exitCode int, texts ...string) {
	r.Commit()
	r.Expect(exitCode, reviewLocally, texts...)
}

func TestAllFilesAreOneChange(t *testing.T) {
	r := newPlainRepository(t)
	r.Replace("deploy/web.yaml", "web:1", "web:2")
	r.Replace("deploy/api.yaml", "LOG_LEVEL: info", "LOG_LEVEL: debug")
	r.Write("package.json", "{}")
	r.Commit()
	r.Replace("deploy/web.yaml", "replicas: 8", "replicas: 1") // The working tree is no revision.
	var review api.Review
	testsupport.RequireNoError(t, json.Unmarshal([]byte(r.Expect(0, reviewLocally+" --json --markdown comment.md")), &review))
	testsupport.AssertEqual(t, "changed", review.Changed, []string{"ConfigMap shop/api-settings", "Deployment shop/web"})
	testsupport.AssertEqual(t, "not reviewed", review.NotReviewed, []string{})
	testsupport.AssertEqual(t, "edit count", review.Rehearsal.EditCount, 2)
	r.Expect(0, "cat comment.md; git status --short", "## PASS", "web:1", "web:2", "debug", "### Gate", " M deploy/web.yaml")
}

func TestEditOfOneWorkloadIsRehearsedOnThatService(t *testing.T) {
	r := newRepository(t)
	r.Write("all.yaml", reviewtest.FormatDeployment("api")+"---\n"+reviewtest.FormatDeployment("web"))
	r.Commit()
	r.Replace("all.yaml", "replicas: 8", "replicas: 2")
	reviewEdit(r, 1, "## FAIL: api: replicas", "Who is harmed", "### Suggestions")
}

func TestReviewWithoutADifferenceNeedsNoFleet(t *testing.T) {
	r := newPlainRepository(t)
	r.Run("git mv deploy/web.yaml deploy/frontend.yml")
	r.Replace("deploy/api.yaml", "cpu: 1,", "cpu: 1000m,")
	r.Write(".github/workflows/ci.yaml", "on: push")
	r.Write("README.md", "text")
	r.Commit()
	r.Expect(0, "twin review HEAD^ HEAD", "No setting differs")
	r.Expect(2, "twin review HEAD~9 HEAD", `"HEAD~9" is not a revision`)
}

func TestNewOrRemovedServiceNeedsAnApproval(t *testing.T) {
	r := newPlainRepository(t)
	r.Write("deploy/search.yaml", reviewtest.FormatDeployment("search"))
	reviewEdit(r, 1, "## NEEDS AN APPROVAL", "Deployment shop/search (new)", "is new")
	r.Replace("deploy/search.yaml", "search:1", "search:2")
	r.Replace("deploy/web.yaml", "web:1", "web:2")
	reviewEdit(r, 1, "## NEEDS AN APPROVAL", "recording lacks", "web:2")
	r.Run("git rm --quiet deploy/api.yaml")
	reviewEdit(r, 1, "## NEEDS AN APPROVAL", "Deployment shop/api (removed)", "is removed")
}

func TestInvalidManifestIsAnErrorOnlyIfItDiffers(t *testing.T) {
	r := newPlainRepository(t)
	r.Write("templates/job.yaml", "apiVersion: batch/v1\nmetadata: {{ name }\n")
	reviewEdit(r, 2, "templates/job.yaml does not render at HEAD")
	r.Replace("deploy/web.yaml", "web:1", "web:2")
	reviewEdit(r, 0, "templates/job.yaml, which is unchanged")
}

func TestOnlyTheCurrentDirectoryIsReviewed(t *testing.T) {
	r := newPlainRepository(t)
	r.Write("staging/web.yaml", reviewtest.FormatDeployment("web"))
	r.Commit()
	r.Replace("staging/web.yaml", "replicas: 8", "replicas: 1")
	r.Write("staging/web-notes.yaml", "a: 1")
	reviewEdit(r, 2, "both define Deployment web")
	r.Expect(0, "cd deploy && "+reviewLocally, "No setting differs")
}

func TestFileOfAServiceIsReviewed(t *testing.T) {
	r := newRepository(t)
	r.Run(`sed -i 's/pod.workload_kind: Deployment, //' "$FLEET/imported.yaml"`)
	r.Write("config/web.yaml", "startup_time: 15s\n")
	r.Write("settings.json", `{"pool": 10}`)
	r.Write("twin-review.yaml", "sources: [{path: settings.json, service: api}]\nchange: {envelope: {cpu_cost: 1.15}}")
	r.Commit()
	r.Replace("settings.json", "10", "20")
	reviewEdit(r, 0, "api: pool", "1.15 times the CPU")
	r.Replace("config/web.yaml", "15s", "240s")
	reviewEdit(r, 1, "## FAIL: web: startup", "repair.restart")
	r.Write("config/web.yaml", "startup_time: [")
	reviewEdit(r, 2, "config/web.yaml")
	r.Write("config/web.yaml", "image: {tag: a}")
	reviewEdit(r, 1, "does not parse at the base")
	r.Replace("config/web.yaml", "tag: a", "tag: b")
	reviewEdit(r, 1, "holds values of a chart")
	r.Write("twin-review.yaml", "source: []")
	reviewEdit(r, 2, "twin-review.yaml", `unknown field "source"`)
}

func TestClusterReviewHasTheGatesAnswer(t *testing.T) {
	r := newPlainRepository(t)
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 2})
	r.Environment = append(r.Environment, "TWIN_CONFIG="+cluster.ClientConfigPath)
	r.Run(`twin policy apply <(echo '` + reviewtest.AnyAge + `'); twin snapshot create "$FLEET"`)
	r.Write("deploy/search.yaml", reviewtest.FormatDeployment("search"))
	r.Commit()
	r.Expect(1, "twin review HEAD^ HEAD", "## NEEDS AN APPROVAL", "twin approve")
	var review api.Review
	testsupport.RequireNoError(t, json.Unmarshal([]byte(r.Expect(1, "twin review HEAD^ HEAD --json")), &review))
	r.Expect(0, "twin approve --reason launch "+review.Rehearsal.ID, "Next: apply the reviewed manifests")
	r.Expect(0, "twin review HEAD^ HEAD", "## PASS", "Open:")
	r.Replace("deploy/search.yaml", "replicas: 8", "replicas: 800")
	r.Commit()
	r.Expect(1, "twin review HEAD~2 HEAD", "## NEEDS AN APPROVAL")

	r.Replace("deploy/web.yaml", "web:1", "web:2")
	r.Commit()
	r.Expect(0, "twin review HEAD^ HEAD", "## PASS", "Nothing enforces that on Kubernetes, except")
	testsupport.RequireNoError(t, json.Unmarshal([]byte(r.Expect(0, "twin review HEAD^ HEAD --json")), &review))
	output := r.Expect(0, "twin rehearsal show "+review.Rehearsal.ID, "Nothing enforces that on Kubernetes, except", "Next: apply the reviewed manifests")
	testsupport.AssertEqual(t, "the rehearsal promises a reversal", strings.Contains(output, "live stages reverse"), false)
	r.Expect(1, "twin rollout start "+review.Rehearsal.ID, "apply its manifests instead")
	r.Run("twin halt --all")
	r.Expect(1, "twin review HEAD^ HEAD", "## REFUSED", "fleet-wide halt")
}
