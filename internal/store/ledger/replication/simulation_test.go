package replication

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// The simulated state machine numbers distinct commands consecutively.
const (
	tableCommands storage.Table = 'c'
	tableCount    storage.Table = 'n'
)

type linkState int

const (
	linkUp linkState = iota
	linkDropping
	// linkHolding delays messages until the link has another state.
	linkHolding
)

type packet struct {
	from, to      int
	deliveryRound int
	data          []byte
}

// simulation drives production replicas and stores through a seeded schedule, on an in-memory
// network and in-memory disks. It checks that all replicas apply one sequence of commands, that a
// term has one leader, and that reads include all earlier acknowledgements.
type simulation struct {
	t        *testing.T
	random   *rand.Rand
	machines []*machine
	links    [maxReplicaCount][maxReplicaCount]linkState
	packets  []packet
	round    int
	// unreliable makes every link lose, duplicate and delay some messages.
	unreliable bool

	commandCount int
	// history maps a number to the command that was first applied under it.
	history         map[int]string
	maxAcknowledged int
	leaders         map[uint64]int
	counts          map[string]int
}

// machine is a disk and, while it runs, a replica. It implements environment.
type machine struct {
	*simulation
	index   int
	disk    *vfs.MemFS
	replica *replica
	// oldDisks holds earlier states of disk.
	oldDisks []*vfs.MemFS
	// damaged is true from the loss of synced writes until the replica passes the barrier.
	damaged bool
	paused  bool
	// The power fails at the fsync that decrements syncsUntilPowerLoss to zero. crashedDisk is what
	// remains; the replica finishes its step, but its output is discarded.
	syncsUntilPowerLoss atomic.Int64
	keepUnsynced        atomic.Bool
	crashedDisk         atomic.Pointer[vfs.MemFS]
	// Each fsync takes syncRounds, so messages leave no earlier than syncEndRound.
	syncRounds, syncEndRound int
	// readMinimums maps a pending read to the count that it must observe.
	readMinimums map[uint64]int
	// transfer is the stream that the donor sent; it arrives at transferRound.
	transfer      []byte
	transferRound int
}

func newSimulation(t *testing.T, replicaCount int, seed uint64) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, uint64(replicaCount))),
		history: map[int]string{}, leaders: map[uint64]int{}, counts: map[string]int{},
	}
	for index := range replicaCount {
		m := &machine{simulation: s, index: index, disk: vfs.NewCrashableMem()}
		s.check(storage.Create(m.getStorageOptions(m.disk), storage.ClusterID{1}, func(*storage.Batch) error { return nil }))
		s.machines = append(s.machines, m)
		t.Cleanup(m.crash)
	}
	for _, m := range s.machines {
		m.start()
	}
	return s
}

// getStorageOptions retains few entries, so that compaction and state transfers are frequent.
func (s *simulation) getStorageOptions(disk vfs.FS) storage.Options {
	return storage.Options{
		Directory: "/ledger", FS: disk, Logger: slog.New(slog.DiscardHandler),
		RetainedLogBytes: 40 << (2 * s.random.IntN(3)), MemTableBytes: 2 << 20,
	}
}

func (s *simulation) check(err error) {
	if err != nil {
		s.t.Helper()
		s.t.Fatalf("round %d: %v", s.round, err)
	}
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	s.t.Fatalf("round %d: safety violation: %s", s.round, fmt.Sprintf(format, arguments...))
}

func getCount(reader *storage.Reader) int {
	value, _ := reader.Get(tableCount, "")
	count, _ := strconv.Atoi(string(value))
	return count
}

func applyNumbering(batch *storage.Batch, command []byte) ([]byte, error) {
	number, found := batch.Get(tableCommands, string(command))
	if !found {
		number = []byte(strconv.Itoa(getCount(&batch.Reader) + 1))
		batch.Set(tableCount, "", number)
		batch.Set(tableCommands, string(command), number)
	}
	return number, nil
}

func (m *machine) start() {
	store, err := storage.Open(m.getStorageOptions(errorfs.Wrap(m.disk, errorfs.InjectorFunc(m.observeDiskOperation))))
	m.check(err)
	config := Config{Index: m.index, Logger: slog.New(slog.DiscardHandler), Apply: applyNumbering}
	for index := range m.machines {
		config.Peers = append(config.Peers, fmt.Sprint("replica-", index))
	}
	m.readMinimums, m.paused = map[uint64]int{}, false
	m.replica, err = newReplica(config, store, m, m.random)
	m.check(err)
	m.replica.maxBatchBytes = 150
}

func (m *machine) observeDiskOperation(operation errorfs.Op) error {
	isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	if isSync && strings.HasSuffix(operation.Path, ".log") && m.syncsUntilPowerLoss.Add(-1) == 0 {
		config := vfs.CrashCloneCfg{}
		if m.keepUnsynced.Load() {
			config = vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
		}
		m.crashedDisk.Store(m.disk.CrashClone(config))
	}
	return nil
}

// crash stops the replica and discards its unsynced writes.
func (m *machine) crash() {
	if m.replica == nil {
		return
	}
	m.syncsUntilPowerLoss.Store(0)
	disk := m.crashedDisk.Swap(nil)
	if disk == nil {
		disk = m.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	m.check(m.replica.store.Close())
	m.disk, m.replica = disk, nil
}

func (m *machine) isActive() bool { return m.replica != nil && !m.paused }

// handleInput gives the replica one input, advances it, and checks the invariants.
func (m *machine) handleInput(input func(*replica) error) {
	wasRecovering, appliedBefore := m.replica.barrier != nil, m.replica.store.Applied()
	m.check(input(m.replica))
	syncCounter, packetCount := m.syncsUntilPowerLoss.Load(), len(m.packets)
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = m.replica.advance()
		m.check(err)
		// Like the event loop, the schedule sometimes handles more input before the next batch.
		hasMore = hasMore && (!m.unreliable || m.random.IntN(8) > 0)
	}
	if m.syncRounds > 0 && m.syncsUntilPowerLoss.Load() != syncCounter {
		m.syncEndRound, m.paused = m.round+m.syncRounds, true
		for index := packetCount; index < len(m.packets); index++ {
			m.packets[index].deliveryRound = m.syncEndRound
		}
	}
	if m.crashedDisk.Load() != nil {
		m.counts[fmt.Sprintf("power losses in fsync (recovering=%t)", wasRecovering)]++
		m.crash()
		return
	}
	m.damaged = m.damaged && m.replica.barrier != nil
	if m.replica.store.Applied() != appliedBefore {
		m.checkHistory()
	}
	if status := m.replica.getStatus(); status.Leader == status.Address {
		if leader, found := m.leaders[status.Term]; found && leader != m.index {
			m.reportViolation("replicas %d and %d both lead term %d", leader, m.index, status.Term)
		}
		m.leaders[status.Term] = m.index
	}
}

// checkHistory compares the replica's whole state with what any replica applied before.
func (m *machine) checkHistory() {
	m.check(m.replica.store.Read(func(reader *storage.Reader) error {
		commandCount := 0
		for command, value := range reader.Scan(tableCommands, "") {
			number, _ := strconv.Atoi(string(value))
			if expected, found := m.history[number]; found && expected != command {
				m.reportViolation("replica %d applied %s as number %d, which was %s", m.index, command, number, expected)
			}
			m.history[number] = command
			commandCount++
		}
		if commandCount != getCount(reader) {
			m.reportViolation("replica %d has %d commands, but its count is %d", m.index, commandCount, getCount(reader))
		}
		return nil
	}))
}

func (m *machine) getAppliedCount() (count int) {
	m.check(m.replica.store.Read(func(reader *storage.Reader) error {
		count = getCount(reader)
		return nil
	}))
	return count
}

func (m *machine) proposeCommand() {
	m.commandCount++
	m.replica.propose(fmt.Append(nil, "command-", m.commandCount))
}

func (m *machine) startRead() { m.readMinimums[m.replica.requestRead()] = m.maxAcknowledged }

func (m *machine) sendMessage(to int, data []byte) {
	copyCount := 1
	if m.unreliable && m.random.IntN(20) == 0 {
		copyCount = m.random.IntN(3)
	}
	for ; copyCount > 0 && m.crashedDisk.Load() == nil; copyCount-- {
		delay := 0
		if m.unreliable {
			delay = m.random.IntN([]int{1, 1, 1, 1, 1, 1, 2, 2, 3, 40}[m.random.IntN(10)])
		}
		m.packets = append(m.packets, packet{from: m.index, to: to, deliveryRound: m.round + delay, data: data})
	}
}

func (m *machine) startTransfer(donor int) {
	var stream bytes.Buffer
	if source := m.machines[donor]; source.isActive() && m.links[donor][m.index] != linkDropping {
		m.check(source.replica.store.WriteState(&stream))
	}
	m.transfer, m.transferRound = stream.Bytes(), m.round+1
	if m.unreliable {
		m.transferRound += m.random.IntN(8)
		if m.random.IntN(8) == 0 {
			m.transfer = m.transfer[:m.random.IntN(len(m.transfer)+1)]
		}
	}
}

func (m *machine) completeProposal(_ uint64, result []byte) {
	if m.crashedDisk.Load() == nil {
		number, _ := strconv.Atoi(string(result))
		m.maxAcknowledged = max(m.maxAcknowledged, number)
		m.counts["acknowledged commands"]++
	}
}

func (m *machine) completeReads(sequence uint64) {
	if m.crashedDisk.Load() != nil {
		return
	}
	count := m.getAppliedCount()
	for read, minimum := range m.readMinimums {
		if read > sequence {
			continue
		}
		if count < minimum {
			m.reportViolation("replica %d read %d commands after %d were acknowledged", m.index, count, minimum)
		}
		m.maxAcknowledged = max(m.maxAcknowledged, count)
		m.counts["reads"]++
		delete(m.readMinimums, read)
	}
}

// runRound ticks every active replica, and delivers messages until none is due.
func (s *simulation) runRound() {
	s.round++
	for _, m := range s.machines {
		if m.isActive() && m.replica.transferDonor != noPeer && s.round >= m.transferRound {
			staged, err := m.replica.store.StageState(bytes.NewReader(m.transfer))
			s.counts[fmt.Sprintf("state transfers (recovering=%t, failed=%t)", m.replica.barrier != nil, err != nil)]++
			m.handleInput(func(r *replica) error { return r.finishTransfer(staged) })
		}
		if m.isActive() {
			m.handleInput((*replica).tick)
		}
	}
	const maxPacketsPerRound = 100_000
	packetCount := 0
	for due := s.takeDuePackets(); len(due) > 0; due = s.takeDuePackets() {
		if packetCount += len(due); packetCount > maxPacketsPerRound {
			s.t.Fatalf("round %d: liveness violation: more than %d messages in one round", s.round, maxPacketsPerRound)
		}
		for _, p := range due {
			if target := s.machines[p.to]; target.replica != nil && s.links[p.from][p.to] == linkUp {
				decoded, err := decodeMessage(p.data)
				s.check(err)
				target.handleInput(func(r *replica) error { return r.step(decoded) })
			}
		}
	}
}

func (s *simulation) takeDuePackets() (due []packet) {
	s.packets = slices.DeleteFunc(s.packets, func(p packet) bool {
		isDue := p.deliveryRound <= s.round && s.links[p.from][p.to] != linkHolding && !s.machines[p.to].paused
		if isDue {
			due = append(due, p)
		}
		return isDue
	})
	return due
}

func (s *simulation) runUntil(description string, condition func() bool) {
	s.t.Helper()
	const maxRounds = 400
	for lastRound := s.round + maxRounds; !condition(); s.runRound() {
		if s.round == lastRound {
			for _, m := range s.machines {
				if m.replica != nil {
					s.t.Logf("%+v", m.replica.getStatus())
				}
			}
			s.t.Fatalf("liveness violation: timeout after %d rounds waiting until %s", maxRounds, description)
		}
	}
}

// setLinks gives state to both directions of every link between a machine of group and another one.
func (s *simulation) setLinks(state linkState, group ...*machine) {
	for _, inside := range group {
		for _, outside := range s.machines {
			if !slices.Contains(group, outside) {
				s.links[inside.index][outside.index], s.links[outside.index][inside.index] = state, state
			}
		}
	}
}

// requireProgress makes each machine read, commit a command, and read again.
func (s *simulation) requireProgress(machines []*machine) {
	s.t.Helper()
	for _, m := range machines {
		for _, startRequest := range []func(){m.startRead, m.proposeCommand, m.startRead} {
			startRequest()
			s.runUntil(fmt.Sprintf("replica %d answers", m.index), func() bool {
				return len(m.readMinimums) == 0 && len(m.replica.requests.proposals) == 0
			})
		}
	}
}
