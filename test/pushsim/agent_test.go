package pushsim

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	hostagent "github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

// pollInterval is the longest time between two requests of an agent, in seconds.
const pollInterval = 25

var errReadOnly = errors.New("read-only file system")

// agent drives the agent's state machine and a real config file, in the order of package agent but without its goroutines.
type agent struct {
	// omitsStyles makes the requests those of release 0.5.0.
	omitsStyles bool
	// omitsSources makes the saved values and spellings those of release 0.5.0.
	omitsSources bool
	// omitsDottedNames is true for an agent of release 0.5.0, which reports none.
	omitsDottedNames bool

	dottedNames map[string]uint64
	styles      map[string]string
	*checker.Host
	world *world
	path  string
	// file is the checker's reading of the file, and document the agent's.
	file     checker.Document
	document *configfile.Document

	machine *rollout.Host
	// These are the data directory.
	diskID string
	// omitsWasAnswered is true for an agent of release 0.5.0.
	omitsWasAnswered bool
	stored           *twinv1.HostState
	spellings        map[string][]byte

	isConnected, isHealthy, isReadOnly, needsRead bool
	// isRecorded is true once a recording has the host's zone. isTracked is true once the ledger has had a report from this data directory.
	isRecorded, isTracked  bool
	nextPollAt, nextReadAt int
	writeError             error
	// beforeApply, unless it is nil, runs between a permit's arrival and its write.
	beforeApply func()
	// lastPermit is the latest one that has arrived.
	lastPermit *twinv1.Permit
	// savedDisk is nil until saveDisk.
	savedDisk *savedDisk
}

// savedDisk is a copy of a host's data directory and of its file.
type savedDisk struct {
	service, diskID string
	stored          *twinv1.HostState
	spellings       map[string][]byte
	file            checker.Document
}

func (a *agent) saveDisk() {
	a.world.recordEvent("save disk", a.Name)
	a.savedDisk = &savedDisk{a.Service, a.diskID, proto.CloneOf(a.stored), maps.Clone(a.spellings), a.file}
}

// restoreDisk gives the agent its saved data directory, and with hasFile also its file of that time. The ledger cannot tell that file from an edited one.
func (a *agent) restoreDisk(hasFile bool) {
	saved := a.savedDisk
	if saved == nil || saved.service != a.Service {
		return
	}
	if a.world.recordEvent("old disk", a.Name, hasFile, saved.file); hasFile {
		a.writeFile(saved.file)
		a.world.check.RecordEdit(a.Host, saved.file, false)
		a.world.check.RecordImage(a.Host, saved.file)
	}
	a.diskID, a.stored, a.spellings, a.isTracked = saved.diskID, proto.CloneOf(saved.stored), maps.Clone(saved.spellings), false
	a.world.check.RecordOldDisk(a.Host)
	a.restart()
}

func (w *world) findAgent(name string) *agent {
	if index := slices.IndexFunc(w.agents, func(a *agent) bool { return a.Name == name }); index >= 0 {
		return w.agents[index]
	}
	return nil
}

// addHost takes the name, the service, the zone and the role from host.
func (w *world) addHost(host checker.Host, image checker.Document) *agent {
	w.recordEvent("add", host.Name, host.Service, host.Zone, image)
	host.UnverifiedSince = -1
	a := &agent{Host: &host, world: w, isConnected: true, isRecorded: true}
	a.path = filepath.Join(w.directory, host.Name+[]string{".json", ".yaml"}[w.random.IntN(2)])
	w.agents = append(w.agents, a)
	w.check.AddHost(a.Host, image)
	a.writeFile(image)
	a.eraseDataDirectory()
	return a
}

func (w *world) removeHost(a *agent) {
	w.recordEvent("leave", a.Name)
	a.isConnected, w.agents = false, slices.DeleteFunc(w.agents, func(other *agent) bool { return other == a })
	a.machine = nil // Its process applies no permit that has already arrived.
	w.check.MoveHost(a.Host, "")
	for _, s := range w.servers {
		s.mirror.State.SetPresence(a.Name, "", plan.PresenceAbsent)
	}
}

// writeFile stands for a person or an image, and so uses no code of the agent.
func (a *agent) writeFile(document checker.Document) {
	marshal := json.Marshal
	if filepath.Ext(a.path) == ".yaml" {
		marshal = yaml.Marshal
	}
	testsupport.RequireNoError(a.world.t, os.WriteFile(a.path, testsupport.RequireValue(marshal(document.BuildTree())), 0o600))
	a.file, a.document, a.needsRead = document, nil, true
}

func (a *agent) editFile(path, value string) {
	a.world.recordEvent("edit", a.Name, path, value)
	a.writeFile(a.file.SetPath(path, value))
	state := a.world.getState()
	record, leaf := state.GetHost(a.Name), revision.Path(path)
	a.world.check.RecordEdit(a.Host, a.file, a.isTracked && record != nil && (record.ReportedPaths.Covers(leaf) || !state.GetService(a.Service).Committed.Paths.Covers(leaf)))
	a.clearWriteError()
}

func (a *agent) clearWriteError() {
	a.writeError = nil
	a.machine.ClearWriteError()
}

func (a *agent) reimage(image checker.Document) {
	a.world.recordEvent("reimage", a.Name, image)
	a.writeFile(image)
	a.world.check.RecordImage(a.Host, image)
	a.eraseDataDirectory()
}

func (a *agent) eraseDataDirectory() {
	a.diskID, a.stored, a.spellings, a.isTracked = a.world.allocateName("disk-"), &twinv1.HostState{}, map[string][]byte{}, false
	a.world.check.RecordNewIdentity(a.Host)
	a.restart()
}

func (a *agent) restart() {
	a.machine, a.writeError, a.needsRead = rollout.NewHost(proto.CloneOf(a.stored), a.world.allocateName("instance-")), nil, true
	a.nextReadAt = 0
	a.reconnect()
}

func (a *agent) moveToService(service string) {
	a.world.recordEvent("move", a.Name, service)
	a.world.check.MoveHost(a.Host, service)
	a.isTracked = false
	a.restart()
}

func (a *agent) setConnected(isConnected bool) {
	if isConnected != a.isConnected {
		a.world.recordEvent("connection", a.Name, isConnected)
		a.isConnected = isConnected
		a.reconnect()
	}
}

// reconnect delivers the halts in force, as a relay does before any reply.
func (a *agent) reconnect() {
	if !a.isConnected {
		return
	}
	a.nextPollAt = 0
	a.machine.ResetClearedHalts()
	a.world.readLedger(func(view *ledger.View) {
		for _, halt := range view.ListHalts() {
			a.receiveNotice(&twinv1.HaltNotice{Halt: halt.GetHalt()})
		}
	})
}

func (a *agent) receiveNotice(notice *twinv1.HaltNotice) { a.machine.ReceiveNotice(notice) }

// receiveMessage sends a message to the agent's current process.
func (a *agent) receiveMessage(deliver func()) {
	machine := a.machine
	a.world.sendMessage(func() {
		if a.isConnected && a.machine == machine {
			deliver()
		}
	})
}

func (a *agent) readDocument() *configfile.Document {
	if a.document == nil {
		a.document = testsupport.RequireValue(configfile.Read(a.path))
	}
	return a.document
}

func (a *agent) readValues(keys []string) map[string]string {
	values := map[string]string{}
	for _, key := range keys {
		values[key] = testsupport.RequireValue(a.readDocument().GetValue(key))
	}
	if len(keys) > 0 {
		a.dottedNames, a.styles = a.readDocument().IndexDottedNames(keys), a.readDocument().IndexStyles(keys)
	}
	return values
}

func (a *agent) storeState() {
	if state := a.machine.TakeDirtyState(); state != nil {
		a.stored = proto.CloneOf(state)
	}
}

func (a *agent) step() {
	w := a.world
	if a.isHealthy = !w.failsHealthCheck(a); !a.isHealthy || !a.isConnected {
		a.HealthySince = -1
	} else if a.HealthySince < 0 {
		a.HealthySince = w.now
	}
	if generation, isApplying := a.machine.GetGeneration(); !isApplying && (a.needsRead && w.now >= a.nextReadAt || a.machine.HasUnreadKeys()) {
		keys := a.machine.ListKeys()
		a.machine.ObserveValues(generation, keys, a.readValues(keys), nil)
		a.needsRead = false
	}
	if a.writeError == nil {
		a.machine.ClearWriteError()
	}
	if w.now >= a.nextPollAt {
		a.machine.ScheduleRequest(nil)
	}
	a.storeState()
	request, _ := a.machine.PollRequest(w.getClock())
	if request == nil {
		return
	}
	a.nextPollAt = w.now + pollInterval/2 + w.random.IntN(pollInterval/2)
	request.Host, request.Service, request.Controller, request.Unavailable = a.Name, a.Service, a.IsController, !a.isHealthy
	if request.DottedNames = a.dottedNames; !a.omitsStyles {
		request.Styles, request.ReportsStyles = a.styles, true
	}
	if a.omitsDottedNames {
		request.DottedNames = nil
	}
	request.WasAnswered = request.WasAnswered && !a.omitsWasAnswered
	if request.DiskId = a.diskID; a.isConnected {
		w.sendMessage(func() { w.servers[w.random.IntN(len(w.servers))].answerRequest(a, request) })
	}
}

func (a *agent) receiveReply(request *twinv1.PermitRequest, reply *twinv1.PermitReply) {
	w, machine := a.world, a.machine
	isComplete := !slices.ContainsFunc(reply.GetKeys(), func(key string) bool { return request.GetHeld()[key] == nil })
	if record := w.getState().GetHost(a.Name); isComplete && record != nil && record.Instance == request.GetInstance() && record.DiskID == a.diskID {
		if a.isTracked = record.Service == a.Service; a.isTracked && record.JoinNumber == 0 {
			w.check.RecordJoined(a.Host)
		}
	}
	permit := machine.ReceiveReply(w.getClock(), reply)
	if permit == nil && machine.ResumeActivation() {
		machine.FinishApply(a.isHealthy)
	}
	if permit == nil {
		return
	}
	// Edits, halts and restarts can come between the reply and the write.
	w.schedule(w.random.IntN(1+w.maxDelay)/2, func() {
		if a.machine == machine {
			a.applyPermit(permit)
		}
	})
}

func (a *agent) openSpellingStore() hostagent.SpellingStore {
	return hostagent.SpellingStore{
		GetValue: func(key string) ([]byte, error) { return a.spellings[key], nil },
		PutValue: func(key string, value []byte) error {
			a.spellings[key] = value
			return nil
		},
		ListKeys: func(prefix string) ([]string, error) {
			return slices.DeleteFunc(slices.Sorted(maps.Keys(a.spellings)), func(key string) bool { return !strings.HasPrefix(key, prefix) }), nil
		},
	}
}

func (a *agent) applyPermit(permit *twinv1.Permit) {
	w, keys := a.world, slices.Sorted(maps.Keys(permit.GetValues()))
	if a.lastPermit = permit; a.beforeApply != nil {
		a.beforeApply()
	}
	if a.needsRead = true; a.machine.DropOutdatedPermit(a.readValues(keys)) {
		return
	}
	w.check.CheckConfig(convertPermit(permit))
	document := a.readDocument()
	if document.FindHeldSource = a.machine.NewSourceLookup(permit); a.omitsSources {
		document.FindHeldSource, permit.Sources = nil, nil
	}
	originals, prepareError := a.openSpellingStore().PrepareDocument(document, permit, a.Service)
	a.machine.CommitApply(permit, a.isHealthy)
	if a.storeState(); w.random.Float64() < w.lossRate/4 {
		w.recordEvent("crash before write", a.Name)
		a.restart()
		return
	}
	if !a.machine.StartWrite(w.getClock(), permit) {
		return
	}
	if a.writeError = errReadOnly; !a.isReadOnly {
		if a.writeError = prepareError; prepareError == nil {
			a.writeError = document.WriteValues(permit.GetValues(), originals...)
		}
	}
	if a.document = nil; a.writeError != nil {
		w.recordEvent("write error", a.Name, permit.GetValues(), errors.Unwrap(a.writeError))
		if a.machine.FailApply(a.writeError); !a.isReadOnly {
			w.check.CheckFailedWrite(a.Host, convertPermit(permit))
		}
		a.nextReadAt = w.now + 2
		return
	}
	a.checkWrite(permit)
	a.machine.FinishApply(!w.failsHealthCheck(a))
}

// convertPermit returns the leaves that permit sets.
func convertPermit(permit *twinv1.Permit) checker.Document {
	document := checker.Document{}
	for key, text := range permit.GetValues() {
		maps.Copy(document, convertValues(testsupport.RequireValue(revision.ParseValues(revision.Path(key), text))))
	}
	return document
}

func (a *agent) checkWrite(permit *twinv1.Permit) {
	w := a.world
	a.file = testsupport.RequireValue(checker.ParseDocument(testsupport.RequireValue(os.ReadFile(a.path))))
	w.recordEvent("write", a.Name, permit.GetValues(), "=>", a.file)
	write := checker.Write{Host: a.Host, File: a.file}
	for _, halt := range a.machine.ListHalts() {
		write.ReceivedHalts = append(write.ReceivedHalts, halt.GetId())
	}
	var permitted []plan.Write
	w.readLedger(func(view *ledger.View) { permitted = testsupport.RequireValue(records.ListPermits(view, a.Name)) })
	write.IsSaved = func(leaf, value string) bool {
		return slices.ContainsFunc(permitted, func(write plan.Write) bool {
			return slices.ContainsFunc(write.Changes, func(change revision.Change) bool {
				return string(change.Path) == leaf && decodeValue(change.From) == value
			})
		})
	}
	w.check.CheckWrite(write)
}
