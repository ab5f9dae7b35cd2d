package server

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const readinessTimeout = time.Second

// health is the body of a successful health check.
type health struct {
	Status string `json:"status"`
}

func (s *Server) checkLiveness(*http.Request) (health, error) { return health{"ok"}, s.ledger.Err() }

// checkReadiness succeeds if this server can answer clients now.
func (s *Server) checkReadiness(r *http.Request) (health, error) {
	ctx, cancel := context.WithTimeout(r.Context(), readinessTimeout)
	defer cancel()
	return health{"ok"}, s.ledger.ReadWithTimeout(ctx, func(*ledger.View) error { return s.ledger.CheckNotDraining() })
}

// serveStatus answers also without a leader, with the state of the replicas.
func (s *Server) serveStatus(w http.ResponseWriter, r *http.Request) {
	status := api.Status{Workers: []api.Worker{}}
	if l, leader := s.findLeader(r.Context()); l != nil {
		status = l.dispatcher.GetStatus()
		status.Leader, status.LeaderCPUSeconds = s.config.Address, cpumeter.ReadProcessTime().Seconds()
	} else if err := s.forwardRequest(w, r, leader); err != nil {
		status.Error = api.ConvertError(err)
	} else {
		return
	}
	for _, replica := range s.ledger.ListReplicas(r.Context()) {
		status.Replicas = append(status.Replicas, api.Replica{
			Address: replica.Address, State: replica.State, Term: replica.Term, AppliedIndex: replica.AppliedIndex, WaitingFor: replica.WaitingFor,
		})
	}
	status.DuplicateHosts = s.hub.Presence.ListDuplicateHosts()
	status.Relays, status.AgentCount = s.hub.Presence.ListRelays(), s.hub.Presence.CountAgents()
	if status.Leader != "" {
		status.Disconnected = s.listDisconnections(&status)
	}
	status.HostDifferences = s.rollouts.CompareAllHosts()
	status.Halts = s.halts.ListLocalHalts()
	status.ExpiringCertificates, status.LostChunkCount = s.listExpiringCertificates(), s.blobs.CountLostChunks()
	var err error
	if status.Alarms, status.Quarantines, err = s.listNondeterminism(); err != nil && status.Error == nil {
		status.Error = api.ConvertError(err)
	}
	status.Alarms = append(status.Alarms, s.listLossAlarms()...)
	status.Warnings = status.ListWarnings()
	writeJSON(w, http.StatusOK, status)
}

// listExpiringCertificates returns the certificates that are due for renewal, the earliest first.
func (s *Server) listExpiringCertificates() []api.Certificate {
	deadline := time.Now().Add(pki.RenewalPeriod)
	certificates := s.hub.Presence.ListExpiringCertificates(deadline)
	for _, peer := range s.config.Identity.ListExpiring(deadline) {
		certificates = append(certificates, api.Certificate{Role: string(peer.Role), Name: peer.Name, ExpiresAt: peer.NotAfter})
	}
	slices.SortFunc(certificates, func(a, b api.Certificate) int {
		return cmp.Or(a.ExpiresAt.Compare(b.ExpiresAt), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return certificates
}

// listDisconnections names the nodes that are missing from the workers and relays of status, and the hosts without an agent.
func (s *Server) listDisconnections(status *api.Status) api.Disconnections {
	isConnected := make(map[string]bool, len(status.Workers))
	for _, worker := range status.Workers {
		isConnected[worker.Address] = true
	}
	for _, relay := range status.Relays {
		isConnected[relay.Address] = true
	}
	now, hosts := time.Now(), s.hub.ListDisconnectedHosts()
	return api.Disconnections{
		Workers: s.seenWorkers.ListDisconnected(now, isConnected), Relays: s.hub.Presence.LostRelays.ListDisconnected(now, isConnected),
		Hosts: hosts[:min(len(hosts), maxNamedHostCount)], HostCount: len(hosts),
	}
}

// listLossAlarms returns an alarm for each halt in the local replica that lost commands have caused.
func (s *Server) listLossAlarms() (alarms []api.Alarm) {
	// A recovering replica knows of no commit.
	_ = s.ledger.ReadLocal(func(view *ledger.View) error {
		for _, halt := range view.ListLosses() {
			message := "a majority of the servers has started from old disks, so later verdicts, halts and revocations are lost. All rollouts are halted by " + halt.CreatedBy
			alarms = append(alarms, api.Alarm{RaisedAt: halt.CreatedAt, Message: message})
		}
		return nil
	})
	return alarms
}

// listNondeterminism returns the alarms and quarantines in the local replica.
func (s *Server) listNondeterminism() ([]api.Alarm, []api.Quarantine, error) {
	alarms, quarantines := []api.Alarm{}, []api.Quarantine{}
	err := s.ledger.ReadLocal(func(view *ledger.View) error {
		for _, alarm := range view.ListAlarms("") {
			alarms = append(alarms, api.Alarm{
				Change: alarm.Key.Change, Snapshot: alarm.Key.Snapshot, ScenarioDigest: alarm.Key.Scenario, RaisedAt: alarm.RaisedAt,
				Message: fmt.Sprintf("worker %s reported a result that differs from the saved verdict", alarm.Conflicting.Reporter),
			})
		}
		for _, quarantine := range view.ListQuarantines() {
			quarantines = append(quarantines, api.Quarantine{ControllerDigest: quarantine.Controller, Message: quarantine.Reason})
		}
		return nil
	})
	return alarms, quarantines, err
}

const maxNamedHostCount = 100
