package injector

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/faults/proxy"
)

// faultKind is one thing that can happen to one process.
type faultKind string

const (
	faultKill        faultKind = "kill"
	faultTerminate   faultKind = "terminate"
	faultSilentKill  faultKind = "silent-kill" // peers see no reset, and undelivered bytes are lost
	faultPause       faultKind = "pause"
	faultCut         faultKind = "cut" // from all processes; clients still connect
	faultCutInbound  faultKind = "cut-inbound"
	faultCutOutbound faultKind = "cut-outbound"
	faultCutPeers    faultKind = "cut-peers" // from the processes of the same role
	faultCutLink     faultKind = "cut-link"  // to one process of the same role, one way
	faultDelay       faultKind = "delay"
	faultOldDisk     faultKind = history.OldDiskFault
	faultEmptyDisk   faultKind = "empty-disk"
	faultCorruptDisk faultKind = "corrupt-disk"
	faultFullDisk    faultKind = "full-disk"
	faultWriteError  faultKind = "write-error"

	faultKillControllers    faultKind = "kill-controllers" // a worker's child processes
	faultDamagedControllers faultKind = "damaged-controllers"
	faultStalledDisk        faultKind = "stalled-disk"
	faultLowDisk            faultKind = "low-disk" // within the chunk store's reserve
	faultCutRelays          faultKind = "cut-relays"
	faultExpiredCertificate faultKind = "expired-certificate"
)

const linkDelay = 150 * time.Millisecond

var isolatingFaults = []faultKind{faultCut, faultCutInbound, faultCutOutbound, faultPause, faultKill, faultSilentKill}

// injectFault applies a fault to each target until heal is called.
func (s *scheduler) injectFault(kind faultKind, targets ...*node) (heal func()) {
	var faults []history.Fault
	var undoFunctions []func()
	for _, target := range targets {
		faults = append(faults, history.Fault{
			Kind: string(kind), Target: target.name, StartTime: s.recorder.ReadClock(),
			LosesData:  kind == faultOldDisk || kind == faultEmptyDisk || kind == faultCorruptDisk,
			IsIsolated: slices.Contains(isolatingFaults, kind), IsReachable: kind == faultDelay || kind == faultCutPeers || kind == faultCutLink,
		})
		undoFunctions = append(undoFunctions, s.applyFault(kind, target))
	}
	return func() {
		for index, undo := range undoFunctions {
			faults[index].EndTime = s.recorder.ReadClock()
			undo()
		}
		s.recorder.Append(history.History{Faults: faults})
	}
}

func (s *scheduler) applyFault(kind faultKind, target *node) (undo func()) {
	switch kind {
	case faultPause:
		target.Signal(syscall.SIGSTOP)
		return func() { target.Signal(syscall.SIGCONT) }
	case faultCut, faultCutInbound, faultCutOutbound, faultCutPeers, faultCutLink, faultCutRelays, faultDelay:
		return s.network.AddRule(s.buildRule(kind, target))
	case faultSilentKill:
		reconnect := s.applyFault(faultCut, target)
		restart := s.applyFault(faultKill, target)
		return func() {
			s.network.ResetConnections(target.name)
			reconnect()
			restart()
		}
	case faultKillControllers:
		s.recorder.Append(history.History{Counts: map[string]int{"controller processes killed": target.killChildren()}})
		return func() {}
	case faultDamagedControllers:
		s.damageControllers(target)
		return s.applyFault(faultKillControllers, target)
	case faultExpiredCertificate:
		return func() {} // All processes of a role share one certificate, which the plan replaces.
	case faultStalledDisk:
		return s.stallDisk(target)
	case faultLowDisk:
		s.abortOnError(target.limitFreeSpace(512 << 20))
		return func() { s.abortOnError(target.resizeDisk(tmpfsBytes)) }
	case faultFullDisk:
		target.hasDiskFault = true
		// The sizes reach the chunk store's reserve, the ledger's reserve, and ENOSPC.
		s.abortOnError(target.limitFreeSpace(drawElement[uint64](s, 512<<20, 32<<20, 0, 0)))
		return func() { s.abortOnError(errors.Join(target.resizeDisk(tmpfsBytes), s.restartExited(target))) }
	case faultWriteError:
		target.hasDiskFault = true
		s.abortOnError(target.limitFileSize(0))
		return func() { s.abortOnError(errors.Join(target.limitFileSize(unix.RLIM_INFINITY), s.restartExited(target))) }
	default:
		s.abortOnError(s.stopNode(kind, target))
		return func() { s.abortOnError(s.startNode(target)) }
	}
}

// stopNode ends a process, and then changes its disk as kind demands.
func (s *scheduler) stopNode(kind faultKind, target *node) error {
	s.recordMetrics(target)
	if kind == faultTerminate {
		target.Stop()
		return nil
	}
	target.Kill()
	switch {
	case kind == faultOldDisk:
		return target.restoreImage()
	case kind == faultEmptyDisk:
		return errors.Join(target.eraseDisk(), target.resetConfigFile())
	case kind == faultCorruptDisk:
		target.hasDiskFault = true
		return target.corruptDisk(s.random.Uint64())
	case s.random.IntN(2) == 0:
		return target.saveImage() // for a later old-disk fault
	}
	return nil
}

// killChildren sends SIGKILL to the node's child processes, and returns their count.
func (n *node) killChildren() (count int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.PID))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The thread may have exited.
		for field := range strings.FieldsSeq(string(content)) {
			if pid, err := strconv.Atoi(field); err == nil && syscall.Kill(pid, syscall.SIGKILL) == nil {
				count++
			}
		}
	}
	return count
}

func (s *scheduler) buildRule(kind faultKind, target *node) proxy.Rule {
	isAffected := func(name string) bool { return name != "" }
	isInbound, isOutbound := kind == faultCut || kind == faultCutInbound || kind == faultCutPeers, kind != faultCutInbound
	var rule proxy.Rule
	switch kind {
	case faultCutPeers:
		isAffected = func(name string) bool { return strings.HasPrefix(name, string(target.Role)) }
	case faultCutRelays:
		isInbound = true
		isAffected = func(name string) bool { return strings.HasPrefix(name, string(pki.RoleRelay)) }
	case faultCutLink:
		peer := drawElement(s, slices.DeleteFunc(slices.Clone(s.members), func(member *node) bool { return member == target })...)
		isAffected = func(name string) bool { return name == peer.name }
	case faultDelay:
		rule.Delay = linkDelay
	}
	rule.Matches = func(sender, receiver string) bool {
		return isOutbound && sender == target.name && isAffected(receiver) || isInbound && receiver == target.name && isAffected(sender)
	}
	return rule
}
