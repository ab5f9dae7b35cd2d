package kubernetes

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/reviewtest"
)

// BenchmarkWebhook reports the latency of the webhook with 3,000 workloads, three servers and a fleet of 40,000 hosts.
func BenchmarkWebhook(b *testing.B) {
	requireControlPlane(b)
	fleetDirectory := b.TempDir()
	clustertest.RunJSON[any](b, nil, 0, "fleet", "generate", "--hosts", "40000", "--services", "3000", "--format", "parquet", "--out", fleetDirectory)
	i := install(b, localcluster.Options{ServerCount: 3, WorkerCount: 1, CoresPerWorker: 3}, fleetDirectory)
	services := testsupport.RequireValue(client.Call[api.ServiceList](b.Context(), i.twin.Client, http.MethodGet, "/v1/services", nil)).Services
	for _, service := range services {
		i.Write("deploy/"+service.Name+".yaml", strings.Replace(reviewtest.FormatDeployment(service.Name), "replicas: 8", "replicas: 0", 1))
	}
	i.Commit()
	i.Run("kubectl create namespace shop; kubectl create --validate=false --filename deploy; kubectl label namespace shop twin-gate=enforce")
	name := services[slices.IndexFunc(services, func(service api.ServiceSummary) bool { return service.HostCount > 20 })].Name
	i.Replace("deploy/"+name+".yaml", name+":1", name+":2")
	i.Commit()
	for _, attempt := range []string{"first", "repeated"} {
		start := time.Now()
		i.Run("twin review HEAD^ HEAD")
		fmt.Printf("The %s review took %v.\n", attempt, time.Since(start).Round(time.Millisecond))
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(i.Run(`kubectl get secret --namespace twin twin-webhook-tls --output json | jq -r '.data["ca.crt"] | @base64d'`)))
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, ForceAttemptHTTP2: true}}
	stored := i.Run(inShop + "get deployment " + name + " --show-managed-fields --output json")
	for _, request := range []struct {
		outcome, tag string
		isAllowed    bool
	}{{"ungated", ":1", true}, {"refused", ":3", false}, {"admitted", ":2", true}} {
		body := fmt.Appendf(nil, `{"request": {"uid": "1", "namespace": "shop", "name": %q, "resource": {"group": "apps", "resource": "deployments"}, "oldObject": %s, "object": %s}}`,
			name, stored, strings.Replace(stored, name+":1", name+request.tag, 1))
		for _, callerCount := range []int{1, 8} {
			b.Run(fmt.Sprintf("%s/callers=%d", request.outcome, callerCount), func(b *testing.B) {
				measureLatency(b, callerCount, func() error {
					return sendReview(caller, "https://"+i.webhookAddress+"/enforce", body, request.isAllowed)
				})
			})
		}
	}
}

func sendReview(caller *http.Client, url string, body []byte, isAllowed bool) error {
	response, err := caller.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	var review struct{ Response struct{ Allowed bool } }
	if err != nil || json.Unmarshal(text, &review) != nil || review.Response.Allowed != isAllowed {
		return fmt.Errorf("the response is %s; expected allowed = %v", text, isAllowed)
	}
	return nil
}

func measureLatency(b *testing.B, callerCount int, send func() error) {
	latencies := make([]time.Duration, b.N)
	var callers sync.WaitGroup
	for first := range callerCount {
		callers.Go(func() {
			for index := first; index < b.N; index += callerCount {
				start := time.Now()
				if err := send(); err != nil {
					b.Error(err)
					return
				}
				latencies[index] = time.Since(start)
			}
		})
	}
	callers.Wait()
	slices.Sort(latencies)
	b.ReportMetric(1000*latencies[b.N/2].Seconds(), "p50-ms")
	b.ReportMetric(1000*latencies[b.N*99/100].Seconds(), "p99-ms")
}
