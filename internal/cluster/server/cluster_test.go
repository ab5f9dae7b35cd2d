package server

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	testTimeout = time.Minute
	testPolicy  = `
scenarios:
  - {name: no-fault, change: staged}
  - {name: zone-loss, faults: [{kind: host_loss, zones: [east-1], at: 10m, duration: 10m}]}
  - {name: surge, faults: [{kind: traffic_surge, factor: 2, at: 10m, duration: 10m}]}
`
)

// testCluster runs servers in this process, on loopback ports and with real disks.
type testCluster struct {
	*testing.T
	authority    *pki.Authority
	servers      []*testServer
	clientConfig client.Config
	// operator has the bootstrap token.
	operator *client.Client
}

type testServer struct {
	config               Config
	credentialsDirectory string
	stop                 func()
}

func startCluster(t *testing.T, serverCount int, config Config) *testCluster {
	t.Parallel()
	c := &testCluster{T: t, authority: testsupport.RequireValue(pki.CreateAuthority(filepath.Join(t.TempDir(), "authority")))}
	c.clientConfig = client.Config{Token: ledger.NewTokenSecret(), CACertificate: string(c.authority.EncodeCertificate())}
	var listeners []net.Listener
	for range serverCount {
		listener := testsupport.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
		listeners = append(listeners, listener)
		c.clientConfig.Servers = append(c.clientConfig.Servers, listener.Addr().String())
	}
	for index, listener := range listeners {
		s := &testServer{config: config, credentialsDirectory: t.TempDir()}
		s.config.DataDirectory, s.config.Address, s.config.Peers = t.TempDir(), c.clientConfig.Servers[index], c.clientConfig.Servers
		s.config.Identity = c.issueIdentity(s.credentialsDirectory, pki.Request{Role: pki.RoleServer, Name: fmt.Sprint("server-", index)})
		s.config.Logger = slog.New(slog.DiscardHandler)
		c.requireCode(ledger.Bootstrap(s.config.DataDirectory, "operator", c.clientConfig.Token), "")
		c.servers = append(c.servers, s)
		c.runServer(s, listener)
	}
	c.operator = c.newClient(c.clientConfig.Servers...)
	return c
}

// startRehearsalCluster is startCluster with a snapshot and testPolicy.
func startRehearsalCluster(t *testing.T, serverCount int, config Config) *testCluster {
	c := startCluster(t, serverCount, config)
	testsupport.RequireValue(c.operator.ApplyPolicy(t.Context(), testsupport.RequireValue(spec.ParsePolicy("", []byte(testPolicy)))))
	testsupport.RequireValue(c.operator.UploadSnapshot(t.Context(), newTestSnapshot(t, snapshottest.Fleet{})))
	return c
}

func newTestSnapshot(t *testing.T, fleet snapshottest.Fleet) *snapshot.Snapshot {
	fleet.Services = []snapshottest.Service{{Name: "checkout", HostCount: 6, CPU: 0.4}}
	return snapshottest.New(t, fleet)
}

func (c *testCluster) issueIdentity(directory string, request pki.Request) *pki.Identity {
	c.requireCode(c.authority.Issue(directory, request), "")
	return testsupport.RequireValue(pki.Load(directory))
}

func (c *testCluster) runServer(s *testServer, listener net.Listener) {
	ctx, cancel := context.WithCancel(c.Context())
	result := make(chan error)
	go func() { result <- Run(ctx, s.config, listener) }()
	s.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.Errorf("server %s: %v", s.config.Address, err)
		}
	})
	c.Cleanup(s.stop)
}

func (c *testCluster) newClient(addresses ...string) *client.Client {
	config := c.clientConfig
	config.Servers = addresses
	created := testsupport.RequireValue(client.New(config))
	created.FailoverTimeout = testTimeout
	c.Cleanup(created.Close)
	return created
}

func (c *testCluster) newClientWithRole(name string, role api.Role) *client.Client {
	return c.operator.WithToken(testsupport.RequireValue(c.operator.CreateToken(c.Context(), name, role)).Token)
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (c *testCluster) getStatus() api.Status {
	return testsupport.RequireValue(c.operator.GetStatus(c.Context()))
}

func (c *testCluster) findLeader() (leader *testServer) {
	c.waitUntil("there is a leader", func() bool {
		address := c.getStatus().Leader
		for _, s := range c.servers {
			if s.config.Address == address {
				leader = s
			}
		}
		return leader != nil
	})
	return leader
}

// requireCode fails the test unless err has the expected code, or both are zero.
func (c *testCluster) requireCode(err error, expected api.ErrorCode) {
	c.Helper()
	if (err != nil || expected != "") && !api.HasCode(err, expected) {
		c.Fatalf("error %#v; expected the code %q", err, expected)
	}
}

func newRequest(startupSeconds int) api.RehearsalRequest {
	text := fmt.Sprintf("services: [checkout]\nset: {startup_time: %ds}\n", startupSeconds)
	return api.RehearsalRequest{ChangeFile: &api.SourceFile{Name: "change.yaml", Text: text}}
}

func (c *testCluster) submitRehearsal(request api.RehearsalRequest) string {
	return testsupport.RequireValue(c.operator.SubmitRehearsal(c.Context(), request)).ID
}

func (c *testCluster) waitForStatus(id string, expected api.RehearsalStatus) api.Rehearsal {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	result, err := c.operator.WaitForRehearsal(ctx, id, nil)
	if err != nil || result.Status != expected {
		c.Fatalf("rehearsal %+v, error %v; expected the status %s", result, err, expected)
	}
	return result
}
