package agent

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func newConfig(t testing.TB) Config {
	return Config{
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Hosts: []rollout.Member{{Name: "host", Service: "api"}},
		HostsPerConnection: 1, HealthInterval: time.Second, File: &FileOptions{ConfigPath: filepath.Join(t.TempDir(), "config.json")},
	}
}

// connectAgent runs an agent, and returns the relay's end of its connection.
func connectAgent(t *testing.T, config Config) (*agentlink.Queue[*twinv1.RelayMessage], <-chan *twinv1.PermitRequest) {
	credentials, listener := transporttest.IssueCredentials(t), transporttest.Listen(t)
	config.Identity, config.Relays = transporttest.LoadIdentity(t, credentials[pki.RoleAgent]), []string{listener.Addr().String()}
	a, err := Open(config)
	testsupport.RequireNoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if runError, closeError := a.Run(t.Context()), a.Close(); runError != nil || closeError != nil {
			t.Error(runError, closeError)
		}
	})
	accepted, err := listener.Accept()
	testsupport.RequireNoError(t, err)
	tlsConfig := transporttest.LoadIdentity(t, credentials[pki.RoleRelay]).ServerTLS(pki.RoleAgent)
	tlsConfig.NextProtos = []string{agentlink.Protocol}
	outbox, requests := agentlink.NewQueue[*twinv1.RelayMessage](), make(chan *twinv1.PermitRequest, 100)
	running.Go(func() {
		_ = agentlink.ExchangeMessages(context.Background(), tls.Server(accepted, tlsConfig), outbox, func(message *twinv1.AgentMessage) error {
			if message.GetRequest() != nil {
				requests <- message.GetRequest()
			}
			return nil
		})
	})
	return outbox, requests
}

func TestDelayedPermitIsRecordedAsExpiredAndNotApplied(t *testing.T) {
	config := newConfig(t)
	outbox, requests := connectAgent(t, config)
	sendPermit := func(request *twinv1.PermitRequest, stage uint32) {
		permit := &twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: "a", Stage: stage}}, Values: map[string]string{"key": "1"}}
		outbox.Push(&twinv1.RelayMessage{Reply: &twinv1.PermitReply{RequestId: request.GetId(), Permit: permit}})
	}
	outbox.Push(&twinv1.RelayMessage{Invitation: &twinv1.Invitation{Rollout: "a", Stage: 1}})
	expired, current := <-requests, <-requests
	sendPermit(expired, 1)
	sendPermit(current, 2)
	for current = <-requests; len(current.GetHeld()) == 0; current = <-requests {
		sendPermit(current, 2)
	}
	events, err := ReadEvents(config.DataDirectory)
	if err != nil || len(events) != 2 || events[0].Event != api.EventPermitExpired || events[1].Event != api.EventApplied || events[1].Stage != 2 {
		t.Errorf("events = %+v, error %v; expected an expired permit and the apply of stage 2", events, err)
	}
}

func TestRestartWritesNothingAndDropsAPartialEvent(t *testing.T) {
	config := newConfig(t)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"key": "old"}`), 0o640))
	crashed, err := Open(config)
	testsupport.RequireNoError(t, err)
	_, err = crashed.events.file.WriteString("{}\n{\"time\":")
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, crashed.Close())

	restarted, err := Open(config)
	testsupport.RequireNoError(t, err)
	defer restarted.Close()
	content, _ := os.ReadFile(config.File.ConfigPath)
	log, _ := os.ReadFile(restarted.events.file.Name())
	if info, _ := os.Stat(config.File.ConfigPath); string(content) != `{"key": "old"}` || info.Mode() != 0o640 || string(log) != "{}\n" {
		t.Errorf("config %q with mode %v, event log %q", content, info.Mode(), log)
	}
}

func FuzzRevertRestoresTheConfigFile(f *testing.F) {
	f.Add([]byte(`{"key": {"nested": [1, null]}, "large": 12345678901234567890, "text": "<a>"}`), `"240s"`)
	f.Add([]byte(`{"key": null}`), `"1.10"`)
	f.Add([]byte(`[]`), "true")
	f.Fuzz(func(t *testing.T, original []byte, value string) {
		file := &configFile{path: filepath.Join(t.TempDir(), "config.json")}
		testsupport.RequireNoError(t, os.WriteFile(file.path, original, 0o600))
		originals, _ := file.readValues([]string{"key", "added"})
		_ = file.writeValues(map[string]string{"key": value, "added": value})
		_ = file.writeValues(originals)
		restored, _ := os.ReadFile(file.path)
		var expected, actual any
		if json.Unmarshal(original, &expected) == nil && (json.Unmarshal(restored, &actual) != nil || !reflect.DeepEqual(actual, expected)) {
			t.Errorf("config %q became %q", original, restored)
		}
	})
}
