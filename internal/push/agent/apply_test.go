package agent

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/test/testsupport"
)

// answerRequests sends the replies that fillReply completes, until it returns true.
func answerRequests(t *testing.T, conn *link.Conn, requests <-chan *twinv1.PermitRequest, fillReply func(*twinv1.PermitRequest, *twinv1.PermitReply) bool) {
	t.Helper()
	timeout := time.After(30 * time.Second)
	for isDone := false; !isDone; {
		select {
		case request := <-requests:
			reply := &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration(), Keys: []string{"key"}}
			isDone = fillReply(request, reply)
			conn.SendMessage(&twinv1.RelayMessage{Reply: reply})
		case <-timeout:
			t.Fatal("timed out waiting for the expected request")
		}
	}
}

func newPermit(value string, isReverse bool) *twinv1.Permit {
	return &twinv1.Permit{
		Stages: []*twinv1.PermitStage{{Rollout: "a", Reverse: isReverse, ClearedHalts: []string{"h"}}}, Values: map[string]string{"key": value},
	}
}

func TestRevertRestoresTheSpellingAndRepeatsAFailedReload(t *testing.T) {
	const content = "key: !ENV NAME\n"
	config := newConfig(t)
	config.File.ConfigPath += ".yaml"
	config.File.ReloadCommand = `f=$TWIN_HOST_CONFIG; echo >>"$f.log"; test "$(wc -l <"$f.log")" -gt 2 && cp "$f" "$f.running"`
	config.File.CommandTimeout = time.Minute
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(content), 0o600))
	conn, requests := connectAgent(t, config)
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, reply *twinv1.PermitReply) bool {
		switch request.GetHeld()["key"].GetWritten() {
		case "":
			reply.Permit = newPermit("1", false)
		case "1":
			reply.Permit = newPermit(`"NAME"`, true)
		}
		running, _ := os.ReadFile(config.File.ConfigPath + ".running")
		return string(running) == content
	})
}

func TestInterruptedRevertIsNotConfirmedBeforeItsReload(t *testing.T) {
	config, permit := newConfig(t), newPermit("1", true)
	crashed := testsupport.RequireValue(Open(config))
	crashed.hosts[0].machine.ReceiveNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h"}})
	testsupport.RequireNoError(t, crashed.hosts[0].target.prepareWrite(permit, nil))
	crashed.hosts[0].machine.CommitApply(permit, true)
	testsupport.RequireValue(crashed.stepHosts())
	testsupport.RequireNoError(t, crashed.Close())

	config.File.ReloadCommand, config.File.CommandTimeout = `touch "$TWIN_HOST_CONFIG.reloaded"`, time.Minute
	conn, requests := connectAgent(t, config)
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, _ *twinv1.PermitReply) bool {
		if _, err := os.Stat(config.File.ConfigPath + ".reloaded"); err != nil && len(request.GetHeld()) > 0 {
			t.Error("the agent reported its values before the reload")
		}
		return len(request.GetHeld()) > 0
	})
}

func TestOversizedValueIsReportedAsAnError(t *testing.T) {
	config := newConfig(t)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"key": "`+strings.Repeat("x", 1<<20)+`"}`), 0o600))
	conn, requests := connectAgent(t, config)
	hasError := false
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, reply *twinv1.PermitReply) bool {
		testsupport.RequireNoError(t, rollout.ValidateRequest(request))
		if hasError = hasError || strings.Contains(request.GetError(), "the limit is"); hasError {
			reply.Keys = []string{"other"}
		}
		return request.GetHeld()["other"] != nil
	})
}

func TestFailedReloadOfACatchUpIsRepeated(t *testing.T) {
	config := newConfig(t)
	config.File.ReloadCommand = `f=$TWIN_HOST_CONFIG; echo >>"$f.log"; test "$(wc -l <"$f.log")" -gt 1 && touch "$f.reloaded"`
	config.File.CommandTimeout = time.Minute
	conn, requests := connectAgent(t, config)
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, reply *twinv1.PermitReply) bool {
		if held := request.GetHeld()["key"]; held != nil && held.GetWritten() == "" {
			reply.Permit = newPermit("1", false)
			reply.Permit.Stages[0].CatchUp = true
		}
		_, err := os.Stat(config.File.ConfigPath + ".reloaded")
		return err == nil && !request.GetUnhealthy()
	})
}

func TestFailedReloadOfAServiceThatWasDownIsRepeated(t *testing.T) {
	// A host that has failed since an earlier write still counts as one that was healthy.
	for isHealthy, expectsRetry := range map[bool]bool{true: false, false: true} {
		a := testsupport.RequireValue(Open(newConfig(t)))
		h := a.hosts[0]
		h.history.hasPassed = isHealthy
		h.machine.CommitApply(newPermit("1", false), true)
		h.history.recordWrite(readBootClock())
		h.target.(*fileTarget).isReloadFailed.Store(true)
		h.scheduleReloadRetry()
		testsupport.AssertEqual(t, "a scheduled retry", h.nextReloadAt > 0, expectsRetry)
		a.Close()
	}
}

func TestFailedReloadIsReportedDuringItsRetry(t *testing.T) {
	a := testsupport.RequireValue(Open(newConfig(t)))
	defer a.Close()
	h := a.hosts[0]
	h.target.(*fileTarget).isReloadFailed.Store(true)
	h.machine.ScheduleReload()
	request, _ := h.machine.PollRequest(0)
	h.machine.ReceiveReply(0, &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration()})
	testsupport.AssertEqual(t, "ResumeActivation", h.machine.ResumeActivation(), true)
	h.answerSurvey(newSurvey(time.Minute))
	testsupport.AssertEqual(t, "ReloadFailed", h.reports[0].GetReloadFailed(), true)
}

func TestWriteErrorEndsWithItsCause(t *testing.T) {
	config := newConfig(t)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"key": 1}`), 0o600))
	conn, requests := connectAgent(t, config)
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, reply *twinv1.PermitReply) bool {
		if request.GetError() == "" {
			reply.Permit = newPermit("", false)
			reply.Permit.Values = map[string]string{"key.member": "1"}
		}
		return strings.Contains(request.GetError(), "is not a mapping") && len(request.GetHeld()) > 0
	})
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"key": {}}`), 0o600))
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, _ *twinv1.PermitReply) bool { return request.GetError() == "" })
}

func TestPermitDoesNotOverwriteAnUnreportedValue(t *testing.T) {
	config := newConfig(t)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"key": 1}`), 0o600))
	conn, requests := connectAgent(t, config)
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, reply *twinv1.PermitReply) bool {
		if request.GetHeld()["key"].GetValue() != "1" {
			return false
		}
		testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"key": 2}`), 0o600))
		reply.Permit = newPermit("3", false)
		return true
	})
	var value string
	answerRequests(t, conn, requests, func(request *twinv1.PermitRequest, _ *twinv1.PermitReply) bool {
		value = request.GetHeld()["key"].GetValue()
		return value != "1" && value != ""
	})
	testsupport.AssertEqual(t, "next reported value", value, "2")
}

// The last check of a permit lies between prepareWrite and writeValues, so the work of the latter must not depend on the file's size.
func TestContentIsComputedOnceAndBeforeTheLastCheckOfThePermit(t *testing.T) {
	const itemCount = 20000
	config := newConfig(t)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(`{"key": 1, "list": [`+strings.Repeat(`"a",`, itemCount)+`1]}`), 0o600))
	a := testsupport.RequireValue(Open(config))
	defer a.Close()
	target, permit := a.hosts[0].target.(*fileTarget), newPermit("2", false)
	testsupport.RequireNoError(t, target.prepareWrite(newPermit("3", false), nil))
	testsupport.RequireNoError(t, target.prepareWrite(permit, nil))
	edit := target.edit
	permit.IssuedUnixMs++
	testsupport.RequireNoError(t, target.prepareWrite(permit, nil))
	testsupport.AssertEqual(t, "reuse of the content after an expiry", target.edit == edit, true)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	testsupport.RequireNoError(t, target.writeValues(permit.GetValues()))
	if runtime.ReadMemStats(&after); after.Mallocs-before.Mallocs >= itemCount {
		t.Errorf("the write of %d items needs %d allocations", itemCount, after.Mallocs-before.Mallocs)
	}
	testsupport.AssertEqual(t, "values", testsupport.RequireValue(target.readValues([]string{"key"})), map[string]string{"key": "2"})
}

func TestEditOfOnlyQuotesMakesARequestDue(t *testing.T) {
	config := newConfig(t)
	config.File.ConfigPath += ".yaml"
	a := testsupport.RequireValue(Open(config))
	defer a.Close()
	h := a.hosts[0]
	requestsAfterWrite := func(content string) bool {
		testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(content), 0o600))
		h.nextReadAt = 0
		h.readConfig(0)
		request, _ := h.machine.PollRequest(0)
		if request != nil {
			h.machine.ReceiveReply(0, &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration(), Keys: []string{"key"}})
		}
		return request != nil
	}
	for range 3 {
		requestsAfterWrite("key: NO\n")
	}
	testsupport.AssertEqual(t, "request without an edit", requestsAfterWrite("key: NO\n"), false)
	testsupport.AssertEqual(t, "request after the edit", requestsAfterWrite("key: 'NO'\n"), true)
}

func TestHaltDuringTheSyncOfAWriteLeavesTheFile(t *testing.T) {
	const content = `{"key": 0}`
	config, permit := newConfig(t), newPermit("1", false)
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte(content), 0o600))
	a := testsupport.RequireValue(Open(config))
	defer a.Close()
	h := a.hosts[0]
	h.machine.PollRequest(0)
	h.machine.ScheduleRequest(nil)
	request, _ := h.machine.PollRequest(rollout.PermitLifetime)
	if h.machine.ReceiveReply(rollout.PermitLifetime, &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration(), Permit: permit}) == nil {
		t.Fatal("the host has dropped the permit")
	}
	testsupport.RequireNoError(t, h.target.prepareWrite(permit, nil))
	h.machine.CommitApply(permit, true)
	testsupport.AssertEqual(t, "StartWrite", h.machine.StartWrite(rollout.PermitLifetime, permit), true)
	h.machine.ReceiveNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "later"}})
	testsupport.RequireError(t, h.target.writeValues(permit.GetValues()), ErrWriteDeferred)
	testsupport.AssertEqual(t, "content", string(testsupport.RequireValue(os.ReadFile(config.File.ConfigPath))), content)
}

// slowTarget delays the step that reads its config, as a sync does.
type slowTarget struct {
	target
	readAt time.Duration
}

func (s *slowTarget) readWriteConditions() configfile.WriteConditions {
	time.Sleep(time.Millisecond)
	s.readAt = readBootClock()
	return s.target.readWriteConditions()
}

func TestDiskTimeBeforeARequestDoesNotShortenItsPermit(t *testing.T) {
	a := testsupport.RequireValue(Open(newConfig(t)))
	defer a.Close()
	h := a.hosts[0]
	slow := &slowTarget{target: h.target}
	h.target = slow
	h.schedulePoll()
	testsupport.RequireValue(a.stepHosts())
	testsupport.AssertEqual(t, "HoldsPermit", h.machine.HoldsPermit(slow.readAt+rollout.PermitLifetime-1, newPermit("1", false)), true)
}
