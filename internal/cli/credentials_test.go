package cli_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func issueCertificate(t *testing.T, cluster *localcluster.Cluster, role pki.Role, validity time.Duration) {
	authority := testsupport.RequireValue(pki.LoadAuthority(cluster.Directory.AuthorityPath()))
	request := pki.Request{Role: role, Name: string(role), Hosts: []string{pki.AllHosts}, Validity: validity}
	testsupport.RequireNoError(t, authority.Issue(cluster.Directory.CredentialsPath(role), request))
}

func TestUpReopensWithARotatedTokenAndExpiredCertificates(t *testing.T) {
	options := localcluster.Options{DataDirectory: t.TempDir(), ServerCount: 1, WorkerCount: 1}
	cluster := clustertest.Start(t, options)
	token := clustertest.RunJSON[api.Token](t, cluster, 0, "token", "create", "--name", "operator", "--role", "operator")
	t.Setenv(client.TokenVariable, token.Token)
	clustertest.RunJSON[api.TokenList](t, cluster, 0, "token", "revoke", "bootstrap")
	cluster.Stop()
	issueCertificate(t, cluster, pki.RoleServer, -time.Minute)
	cluster = clustertest.Start(t, options)
	// A validity that rounds to 0 ms would never expire.
	clustertest.RunJSON[any](t, cluster, 2, "token", "create", "--name", "brief", "--role", "viewer", "--validity", "500us")
}

func TestStatusAndLogsReportExpiringAgentCertificates(t *testing.T) {
	fleetDirectory := filepath.Join(t.TempDir(), "fleet")
	runFleetCommand(t.Context(), t, 0, "generate", "--hosts", "100", "--out", fleetDirectory)
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory, AgentCount: 1})
	agent := cluster.ListProcesses(pki.RoleAgent)[0]
	agent.Stop()
	issueCertificate(t, cluster, pki.RoleAgent, 48*time.Hour)
	testsupport.RequireNoError(t, agent.Start())
	isReported := func() bool {
		certificates := testsupport.RequireValue(cluster.Client.GetStatus(t.Context())).ExpiringCertificates
		return slices.ContainsFunc(certificates, func(certificate api.Certificate) bool { return certificate.Role == string(pki.RoleAgent) })
	}
	testsupport.WaitUntil(t, "status reports an agent's certificate", isReported)
	testsupport.RequireNoError(t, cluster.RenewCertificates())
	testsupport.WaitUntil(t, "status reports no agent's certificate", func() bool { return !isReported() })
	var log string
	testsupport.WaitUntil(t, "package pki logs the reconnection", func() bool {
		log = string(testsupport.RequireValue(os.ReadFile(agent.LogPath)))
		return strings.Contains(log, "renewed certificate") && strings.HasSuffix(log, "\n")
	})
	for line := range strings.Lines(log) {
		if !json.Valid([]byte(line)) {
			t.Errorf("the log line is not JSON: %s", line)
		}
	}
}

func TestFleetImportEveryReloadsTheClientConfig(t *testing.T) {
	options := localcluster.Options{ServerCount: 1, WorkerCount: 1}
	first, second := clustertest.Start(t, options), clustertest.Start(t, options)
	t.Setenv(client.ConfigVariable, first.ClientConfigPath)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var cycleCount atomic.Int64
	prometheus := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var data any = []string{"web-1"}
		if query := request.FormValue("query"); query != "" && !strings.Contains(query, "idle") {
			data = map[string]any{"resultType": "matrix", "result": []any{}}
		} else if query != "" {
			switch cycleCount.Add(1) {
			case 1:
				_ = testsupport.RequireValue(client.LoadConfig(second.ClientConfigPath)).Save(first.ClientConfigPath)
			case 3:
				cancel()
			}
			start, _ := strconv.Atoi(request.FormValue("start"))
			var points [][]any
			for sample := range 720 {
				points = append(points, []any{start + 30*sample, "0.4"})
			}
			series := map[string]any{"metric": map[string]string{"instance": "web-1", "job": "web"}, "values": points}
			data = map[string]any{"resultType": "matrix", "result": []any{series}}
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"status": "success", "data": data})
	}))
	defer prometheus.Close()
	report, _ := runFleetCommand(ctx, t, 0, "import", "--prometheus", prometheus.URL, "--up-query=", "--every", "1s", "--out", t.TempDir())
	id, _ := report["id"].(string)
	if list := clustertest.RunCommand(t, second, "snapshot", "list", "--json").Stdout; id == "" || !strings.Contains(list, id) {
		t.Errorf("snapshot %q is not in the list of the cluster with the new authority:\n%s", id, list)
	}
}
