package review

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

// version is a version of a Deployment.
type version struct{ image, cpuMillicores int }

func (v version) formatJSON(service string) string {
	return fmt.Sprintf(`{"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": %[1]q, "namespace": "shop"}, "spec": {"replicas": 8,
		"template": {"spec": {"containers": [{"name": %[1]q, "image": "%[1]s:%d", "resources": {"limits": {"cpu": "%dm"}}}]}}}}`, service, v.image, v.cpuMillicores)
}

// webhookCluster asks a cluster as the admission webhook does.
type webhookCluster struct {
	*reviewtest.Repository
	t    *testing.T
	gate *client.Client
	// service is the Deployment that the methods edit.
	service string
}

func (c webhookCluster) selectService(service string) webhookCluster {
	c.service = service
	return c
}

// startWebhookCluster records the services api, web and batch, with callRows in calls.csv.
func startWebhookCluster(t *testing.T, callRows ...string) webhookCluster {
	r, cluster := reviewtest.NewRepository(t), clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 2})
	r.Environment = append(r.Environment, "TWIN_CONFIG="+cluster.ClientConfigPath)
	fleet := reviewtest.WriteFleet(t, reviewtest.RecordingEnd, "api", "batch", "web")
	if len(callRows) > 0 {
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(fleet, "calls.csv"), []byte("caller,callee,share,kind\n"+strings.Join(callRows, "\n")), 0o600))
	}
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(fleet, "fleet.yaml"), []byte("defaults: {load_shedding: true}"), 0o600))
	r.Run("twin policy apply <(echo '" + reviewtest.AnyAge + "'); twin snapshot create " + fleet)
	gate := testsupport.RequireValue(client.New(testsupport.RequireValue(client.LoadConfig(cluster.ClientConfigPath))))
	t.Cleanup(gate.Close)
	return webhookCluster{r, t, gate, "web"}
}

// reviewVersions requires the exit code of a review, and returns the ID of its rehearsal.
func (c webhookCluster) reviewVersions(exitCode int, before, after version) string {
	c.t.Helper()
	for _, committed := range []version{before, after} {
		c.Write(c.service+".json", committed.formatJSON(c.service))
		c.Commit()
	}
	var review api.Review
	testsupport.RequireNoError(c.t, json.Unmarshal([]byte(c.Expect(exitCode, "twin review HEAD^ HEAD --json")), &review))
	return review.Rehearsal.ID
}

func (c webhookCluster) requestOnce(before, after version, isDryRun bool) api.ObjectDecision {
	request := api.ObjectAdmissionRequest{OldObject: before.formatJSON(c.service), NewObject: after.formatJSON(c.service), User: "deployer", DryRun: isDryRun}
	return testsupport.RequireValue(c.gate.AdmitObject(c.t.Context(), request))
}

func (c webhookCluster) requestAdmission(before, after version, isDryRun bool) (decision api.ObjectDecision) {
	testsupport.WaitUntil(c.t, "the gate has rehearsed", func() bool {
		decision = c.requestOnce(before, after, isDryRun)
		return decision.RetryAfterSeconds == 0
	})
	return decision
}

func (c webhookCluster) requireAdmission(before, after version, isDryRun bool) {
	c.t.Helper()
	if decision := c.requestAdmission(before, after, isDryRun); !decision.Allowed {
		c.t.Fatalf("the edit from %v to %v is refused: %s", before, after, decision.Reason)
	}
}

func TestAdmittedEditsCountUntilARecordingHasThem(t *testing.T) {
	c := startWebhookCluster(t)
	first, second, third := version{1, 1000}, version{1, 800}, version{1, 640}
	c.reviewVersions(1, first, third)
	c.reviewVersions(0, first, second)
	c.reviewVersions(0, second, third)
	c.requireAdmission(first, second, true)
	c.requireAdmission(second, third, true)
	testsupport.AssertEqual(t, "the history has a dry run", strings.Contains(c.Run("twin history"), "admitted"), false)

	c.requireAdmission(first, second, false)
	testsupport.AssertEqual(t, "events of one admission", strings.Count(c.Run("twin history"), "by deployer"), 1)
	c.requireAdmission(first, second, false) // A retry is not rehearsed on top of itself.
	c.Expect(0, "twin history", "admitted", "Deployment web", "in namespace shop, by deployer")
	if decision := c.requestAdmission(second, third, false); decision.Allowed || !strings.Contains(decision.Reason, "together with the edits of web") {
		t.Fatalf("the second of two edits that fail together gets %+v", decision)
	}
	c.Expect(1, "twin review HEAD^ HEAD", "## REFUSED", "together with the edits of web")
	c.reviewVersions(0, second, first)
	c.requireAdmission(second, first, false)
	c.requireAdmission(first, second, false)
}

func TestAnEditIsRehearsedOnAdmittedEditsOfCallersAndCallees(t *testing.T) {
	for admitted, next := range map[string]string{"api": "web", "web": "api"} {
		t.Run(next+" after "+admitted, func(t *testing.T) {
			c := startWebhookCluster(t, "web,api,0.5,async")
			before, after := version{1, 1000}, version{1, 1100}
			for _, service := range []string{admitted, next, "batch"} {
				c.selectService(service).reviewVersions(0, before, after)
				c.selectService(service).requireAdmission(before, after, true)
			}
			c.selectService(admitted).requireAdmission(before, after, false)
			requestOnce := func(service string) api.ObjectDecision {
				return c.selectService(service).requestOnce(before, after, false)
			}
			testsupport.AssertEqual(t, "the related service needs a further rehearsal", requestOnce(next).RetryAfterSeconds > 0, true)
			c.selectService(next).requireAdmission(before, after, true)
			testsupport.AssertEqual(t, "the unrelated service is admitted at once", requestOnce("batch").Allowed, true)
			testsupport.AssertEqual(t, "the unrelated admission has kept the verdicts valid", requestOnce(next).Allowed, true)
		})
	}
}

func TestAnEditIsRehearsedOnAdmittedEditsOfAnotherCallerOfItsCallee(t *testing.T) {
	web := startWebhookCluster(t, "web,api,0.5,async", "batch,api,0.5,async")
	batch, before, after := web.selectService("batch"), version{1, 1000}, version{1, 1100}
	web.reviewVersions(0, before, after)
	batch.reviewVersions(0, before, after)
	batch.requireAdmission(before, after, true)
	web.requireAdmission(before, after, false)
	testsupport.AssertEqual(t, "the edit needs a further rehearsal", batch.requestOnce(before, after, true).RetryAfterSeconds > 0, true)
	batch.requireAdmission(before, after, true)
}

func TestOneOfTwoSimultaneousEditsThatFailTogetherIsAdmitted(t *testing.T) {
	c := startWebhookCluster(t)
	edits := [][2]version{{{1, 1000}, {1, 800}}, {{1, 800}, {1, 640}}}
	for _, edit := range edits {
		c.reviewVersions(0, edit[0], edit[1])
		c.requireAdmission(edit[0], edit[1], true)
	}
	var requests sync.WaitGroup
	var admittedCount atomic.Int32
	for _, edit := range edits {
		requests.Go(func() {
			if c.requestAdmission(edit[0], edit[1], false).Allowed {
				admittedCount.Add(1)
			}
		})
	}
	requests.Wait()
	testsupport.AssertEqual(t, "the count of admitted edits", admittedCount.Load(), 1)
}

func TestRefusalNamesTheHaltedRolloutOfAnEditThatWasNeverStored(t *testing.T) {
	c := startWebhookCluster(t)
	before := version{1, 1000}
	requestStages := func(after version) api.ObjectDecision {
		c.reviewVersions(0, before, after)
		return c.requestStages(before, after)
	}
	id := requestStages(version{2, 1000}).Rollout.ID
	c.Try("twin halt " + id)
	abort := "twin rollout abort " + id
	if decision := requestStages(version{3, 1000}); decision.Allowed || !strings.Contains(decision.Reason, abort) {
		t.Fatalf("another edit gets %+v; expected a refusal with %q", decision, abort)
	}
	c.Try(abort)
	testsupport.AssertEqual(t, "the edit is admitted after the abort", requestStages(version{3, 1000}).Allowed, true)
}

func (c webhookCluster) requestStages(before, after version) api.ObjectDecision {
	c.requireAdmission(before, after, true)
	request := api.ObjectAdmissionRequest{OldObject: before.formatJSON(c.service), NewObject: after.formatJSON(c.service), IsStaged: true}
	return testsupport.RequireValue(c.gate.AdmitObject(c.t.Context(), request))
}

func TestAnotherEditAbortsAnOrphanedRollout(t *testing.T) {
	t.Parallel()
	c, before := startWebhookCluster(t), version{1, 1000}
	c.reviewVersions(0, before, version{2, 1000})
	c.requestStages(before, version{2, 1000})
	c.reviewVersions(0, before, version{3, 1000})
	testsupport.WaitUntil(t, "the second edit is admitted", func() bool {
		time.Sleep(time.Second)
		return c.requestStages(before, version{3, 1000}).Allowed
	})
}

func TestAnEditIsNotRehearsedOnOneThatWasNeverStored(t *testing.T) {
	c := startWebhookCluster(t)
	for _, after := range []version{{1, 800}, {1, 790}} {
		c.reviewVersions(0, version{1, 1000}, after)
		c.requireAdmission(version{1, 1000}, after, false)
	}
}

func TestAnotherTeamsReviewDoesNotHideTheOwners(t *testing.T) {
	c := startWebhookCluster(t)
	c.Run("twin policy apply <(echo '{" + reviewtest.AnyAge + ", teams: {shop: {services: [web]}, data: {services: [api]}}}')")
	before, after := version{1, 1000}, version{2, 1000}
	c.reviewVersions(0, before, after)
	for index := range 4 {
		c.Expect(1, fmt.Sprintf("TWIN_TOKEN=$(twin token create --name bot-%d --team data) twin review HEAD^ HEAD", index), "## REFUSED")
	}
	c.requireAdmission(before, after, true)
}

func TestAWorkloadsOwnerDecidesOnItsRollout(t *testing.T) {
	c := startWebhookCluster(t)
	c.Run("twin policy apply <(echo '{" + reviewtest.AnyAge + ", teams: {shop: {services: [web]}, data: {services: [api]}}}')")
	before, after := version{1, 1000}, version{2, 1000}
	manifests := &api.Manifests{Base: before.formatJSON("web") + before.formatJSON("api"), Head: after.formatJSON("web") + after.formatJSON("api")}
	review := testsupport.RequireValue(c.gate.SubmitRehearsal(t.Context(), api.RehearsalRequest{Manifests: manifests}))
	testsupport.RequireValue(c.gate.WaitForRehearsal(t.Context(), review.ID, nil))
	c.requireAdmission(before, after, true)
	request := api.ObjectAdmissionRequest{OldObject: before.formatJSON("web"), NewObject: after.formatJSON("web"), IsStaged: true}
	abort := " twin rollout abort " + testsupport.RequireValue(c.gate.AdmitObject(t.Context(), request)).Rollout.ID
	c.Expect(4, "TWIN_TOKEN=$(twin token create --name dora --team data)"+abort, "shop")
	c.Run("TWIN_TOKEN=$(twin token create --name ann --team shop)" + abort)
}

func TestAnAdmissionUsesUpItsApproval(t *testing.T) {
	c := startWebhookCluster(t)
	c.Write("twin-review.yaml", "change: {accept: [{service: web, check: churn, up_to: 5}]}")
	before, after := version{1, 1000}, version{2, 1000}
	id := c.reviewVersions(1, before, after)
	c.Run("twin approve --reason test " + id)
	readRemainingTime := func() time.Duration {
		admission := testsupport.RequireValue(client.Call[api.Admission](t.Context(), c.gate, http.MethodGet, "/v1/rehearsals/"+id+"/admission", nil))
		return time.Until(admission.Approval.ExpiresAt).Round(5 * time.Minute)
	}
	c.requireAdmission(before, after, true)
	testsupport.AssertEqual(t, "the approval's time after a dry run", readRemainingTime(), 24*time.Hour)
	c.requireAdmission(before, after, false)
	testsupport.AssertEqual(t, "the approval's time after an admission", readRemainingTime(), 15*time.Minute)
	c.requireAdmission(before, after, false)
}

func TestAVersionGetsANewEnvelopeOnANewerRecording(t *testing.T) {
	c := startWebhookCluster(t)
	before, after := version{1, 1000}, version{2, 1000}
	id := c.reviewVersions(0, before, after)
	busier := reviewtest.WriteFleet(t, reviewtest.RecordingEnd.Add(time.Hour), "api", "batch", "web")
	c.Run("sed -i 's/,0.3,/,0.45,/' " + busier + "/telemetry.csv; twin snapshot create " + busier)
	decision := c.requestAdmission(before, after, false)
	if !decision.Allowed || decision.Rehearsal == id {
		t.Fatalf("the version of rehearsal %s gets %+v; expected an admission by another rehearsal", id, decision)
	}
	testsupport.AssertEqual(t, "the rehearsal of a retry", c.requestOnce(before, after, false).Rehearsal, decision.Rehearsal)
}

func TestAVersionGetsANewEnvelopeOnAdmittedEdits(t *testing.T) {
	c := startWebhookCluster(t)
	first, cut, updated := version{1, 1000}, version{1, 720}, version{2, 720}
	c.Write("twin-review.yaml", "change: {accept: [{service: web, check: churn, up_to: 5}]}")
	c.Run("twin approve --reason test " + c.reviewVersions(1, first, cut) + "; rm twin-review.yaml")
	id := c.reviewVersions(0, cut, updated)
	c.requireAdmission(first, cut, false)
	if decision := c.requestAdmission(cut, updated, false); !decision.Allowed || decision.Rehearsal == id {
		t.Fatalf("the version of rehearsal %s gets %+v; expected an admission by another rehearsal", id, decision)
	}
}

func TestAnotherTeamCannotAdmitAReviewedEdit(t *testing.T) {
	c := startWebhookCluster(t)
	c.Run("twin policy apply <(echo '{" + reviewtest.AnyAge + ", teams: {shop: {services: [web]}, data: {services: [api]}}}')")
	before, after := version{1, 1000}, version{2, 1000}
	c.reviewVersions(0, before, after)
	config := testsupport.RequireValue(client.LoadConfig(strings.TrimSpace(c.Run("echo $TWIN_CONFIG"))))
	for index, test := range []struct {
		flags     string
		isAllowed bool
	}{{"--team data", false}, {"--team shop", true}, {"--role proposer", false}, {"--role admitter", true}} {
		config.Token = strings.TrimSpace(c.Run(fmt.Sprintf("echo $(twin token create --name caller-%d %s 2>/dev/null)", index, test.flags)))
		c.gate = testsupport.RequireValue(client.New(config))
		t.Cleanup(c.gate.Close)
		for _, isDryRun := range []bool{true, false} {
			testsupport.AssertEqual(t, "admission by a token with "+test.flags, c.requestAdmission(before, after, isDryRun).Allowed, test.isAllowed)
		}
	}
}

// One request reaches a second review if the first one's rollout is refused after its admission. A retry after a new review does so without a race.
func TestEachReviewOfOneRequestRecordsItsAdmission(t *testing.T) {
	c := startWebhookCluster(t)
	before, after := version{1, 1000}, version{2, 1000}
	config := testsupport.RequireValue(client.LoadConfig(strings.TrimSpace(c.Run("echo $TWIN_CONFIG"))))
	transport := &http.Transport{TLSClientConfig: testsupport.RequireValue(pki.NewTokenClientTLS([]byte(config.CACertificate)))}
	t.Cleanup(transport.CloseIdleConnections)
	body := testsupport.RequireValue(json.Marshal(api.ObjectAdmissionRequest{OldObject: before.formatJSON(c.service), NewObject: after.formatJSON(c.service)}))
	for _, cpuCost := range []string{"1.2", "1.15"} {
		c.Write("twin-review.yaml", "change: {envelope: {cpu_cost: "+cpuCost+"}}")
		id := c.reviewVersions(0, before, after)
		request := testsupport.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+config.Servers[0]+"/v1/kubernetes/admissions", bytes.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+config.Token)
		request.Header.Set(api.RequestIDHeader, "same-key")
		response, err := transport.RoundTrip(request)
		testsupport.RequireNoError(t, err)
		var decision api.ObjectDecision
		testsupport.RequireNoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&decision), response.Body.Close()))
		testsupport.AssertEqual(t, "decision", decision, api.ObjectDecision{Allowed: true, Rehearsal: id})
		c.Run(`twin history --json | jq -e 'any(.events[]; .action == "admitted" and .rehearsal == "` + id + `")'`)
	}
}
