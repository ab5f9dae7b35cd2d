package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func newConfig(t testing.TB) Config {
	return Config{
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Hosts: []rollout.Member{{Name: "host", Service: "api"}},
		HostsPerConnection: 1, HealthInterval: time.Second, File: &FileOptions{ConfigPath: filepath.Join(t.TempDir(), "config.json")},
	}
}

func acceptAgent(t *testing.T, listener net.Listener, identity *pki.Identity) *link.Conn {
	tlsConfig := identity.ServerTLS(pki.RoleAgent)
	tlsConfig.NextProtos = []string{pushlink.AgentConfig.Protocol}
	return testsupport.RequireValue(link.Accept(t.Context(), testsupport.RequireValue(listener.Accept()), tlsConfig, pushlink.AgentConfig))
}

// connectAgent runs an agent, and returns the relay's end of its connection.
func connectAgent(t *testing.T, config Config) (*link.Conn, <-chan *twinv1.PermitRequest) {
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
	conn := acceptAgent(t, listener, transporttest.LoadIdentity(t, credentials[pki.RoleRelay]))
	requests := make(chan *twinv1.PermitRequest, 100)
	running.Go(func() {
		for message := new(twinv1.AgentMessage); conn.ReceiveMessage(message) == nil; message = new(twinv1.AgentMessage) {
			conn.Send()
			if message.GetRequest() != nil {
				requests <- message.GetRequest()
			}
		}
	})
	return conn, requests
}

func TestInterruptedReloadIsNotFinishedUnderAHalt(t *testing.T) {
	config, marker := newConfig(t), filepath.Join(t.TempDir(), "reloaded")
	config.File.ReloadCommand, config.File.CommandTimeout = "touch "+marker, time.Minute
	states := testsupport.RequireValue(openStore(config.DataDirectory))
	state := testsupport.RequireValue(proto.Marshal(&twinv1.HostState{Activating: true, Halts: []*twinv1.Halt{{Id: "h"}}}))
	testsupport.RequireNoError(t, errors.Join(states.saveHosts(map[string][]byte{"host": state}), states.close()))
	conn, requests := connectAgent(t, config)
	request := <-requests
	for _, clearedHalts := range [][]string{nil, {"h"}} {
		reply := &twinv1.PermitReply{RequestId: request.GetId(), ClearedHalts: clearedHalts}
		conn.SendMessage(&twinv1.RelayMessage{Reply: reply, Invitation: &twinv1.Invitation{}})
		request = <-requests
		_, err := os.Stat(marker)
		testsupport.AssertEqual(t, fmt.Sprint("reload with the cleared halts ", clearedHalts), err == nil, clearedHalts != nil)
	}
}

func TestFailedWriteIsReportedAndNotRepeatedAtOnce(t *testing.T) {
	config := newConfig(t)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"db": 1}`), 0o600))
	conn, requests := connectAgent(t, config)
	permit := &twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: "a"}}, Values: map[string]string{"db.size": "2"}}
	var attemptTimes []time.Time
	for len(attemptTimes) < 3 {
		request := <-requests
		reply := &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration(), Keys: []string{"db.size"}}
		if len(attemptTimes) > 0 && !strings.Contains(request.GetError(), `"db" is not a mapping`) {
			t.Fatalf("request %v lacks the cause", request)
		}
		if len(request.GetHeld()) > 0 {
			reply.Permit, attemptTimes = permit, append(attemptTimes, time.Now())
		}
		conn.SendMessage(&twinv1.RelayMessage{Reply: reply})
	}
	if elapsed := attemptTimes[2].Sub(attemptTimes[0]); elapsed < 3*readInterval {
		t.Errorf("three attempts within %v; expected delays of %v and twice that", elapsed, readInterval)
	}
}

func TestDelayedPermitIsRecordedAsExpiredAndNotApplied(t *testing.T) {
	config := newConfig(t)
	conn, requests := connectAgent(t, config)
	sendPermit := func(request *twinv1.PermitRequest, stage uint32) {
		permit := &twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: "a", Stage: stage}}, Values: map[string]string{"key": "1"}}
		conn.SendMessage(&twinv1.RelayMessage{Reply: &twinv1.PermitReply{RequestId: request.GetId(), Permit: permit}})
	}
	conn.SendMessage(&twinv1.RelayMessage{Invitation: &twinv1.Invitation{Rollout: "a", Stage: 1}})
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
		file := &fileTarget{options: FileOptions{ConfigPath: filepath.Join(t.TempDir(), "config.json")}}
		testsupport.RequireNoError(t, os.WriteFile(file.options.ConfigPath, original, 0o600))
		originals, _ := file.readValues([]string{"key", "added"})
		_ = file.writeValues(map[string]string{"key": value, "added": value})
		_ = file.writeValues(originals)
		restored, _ := os.ReadFile(file.options.ConfigPath)
		var expected, actual any
		if json.Unmarshal(original, &expected) == nil && (json.Unmarshal(restored, &actual) != nil || !reflect.DeepEqual(actual, expected)) {
			t.Errorf("config %q became %q", original, restored)
		}
	})
}
