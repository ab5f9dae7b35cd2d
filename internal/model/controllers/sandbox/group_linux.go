package sandbox

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// groupCheckInterval separates two measurements of the process groups. Only a cgroup could refuse a group's
// allocation or fork beforehand, and an unprivileged user can create none.
const groupCheckInterval = 100 * time.Millisecond

// processGroup holds the processes of one controller. The sandbox lets none of them leave it.
type processGroup struct {
	id           int
	handleExcess func(error)
	// memberIDs holds the processes of the previous measurement.
	memberIDs []int
}

// monitor lets one goroutine measure all groups with one listing of /proc.
var monitor struct {
	mutex sync.Mutex
	// groups is nil while that goroutine does not run.
	groups map[*processGroup]bool
}

// MonitorGroup calls handleExcess whenever process group groupID exceeds MaxProcessCount or MaxMemoryBytes, until ctx ends.
func MonitorGroup(ctx context.Context, groupID int, handleExcess func(error)) {
	if isDisabled() {
		return
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.groups == nil {
		monitor.groups = map[*processGroup]bool{}
		go runMonitor()
	}
	group := &processGroup{id: groupID, handleExcess: handleExcess}
	monitor.groups[group] = true
	context.AfterFunc(ctx, func() {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		delete(monitor.groups, group)
	})
}

func runMonitor() {
	for {
		time.Sleep(groupCheckInterval)
		monitor.mutex.Lock()
		groups := slices.Collect(maps.Keys(monitor.groups))
		if len(groups) == 0 {
			monitor.groups = nil
			monitor.mutex.Unlock()
			return
		}
		monitor.mutex.Unlock()
		members := listProcessesByGroup()
		for _, group := range groups {
			if err := group.checkLimits(members[group.id]); err != nil {
				group.handleExcess(err)
			}
		}
	}
}

func listProcessesByGroup() map[int][]int {
	members := map[int][]int{}
	entries, _ := os.ReadDir("/proc") // The next measurement tries again.
	for _, entry := range entries {
		if processID, err := strconv.Atoi(entry.Name()); err == nil {
			if groupID, err := unix.Getpgid(processID); err == nil {
				members[groupID] = append(members[groupID], processID)
			}
		}
	}
	return members
}

func (g *processGroup) checkLimits(memberIDs []int) error {
	if len(memberIDs) > MaxProcessCount {
		return fmt.Errorf("it has %d processes, and the limit is %d", len(memberIDs), MaxProcessCount)
	}
	// Between vfork and exec, a new process reports all of its parent's memory as its own.
	measuredIDs := slices.DeleteFunc(g.memberIDs, func(id int) bool { return !slices.Contains(memberIDs, id) })
	g.memberIDs = memberIDs
	// RLIMIT_DATA bounds a single process. status is cheap to read, but counts the pages that forks share for each of them.
	if len(measuredIDs) < 2 || sumMemoryFields(measuredIDs, "status", "RssAnon:", "VmSwap:") <= MaxMemoryBytes {
		return nil
	}
	if usedBytes := sumMemoryFields(measuredIDs, "smaps_rollup", "Pss_Anon:", "SwapPss:"); usedBytes > MaxMemoryBytes {
		return fmt.Errorf("its %d processes use %d MiB of memory, and the limit is %d", len(measuredIDs), usedBytes>>20, MaxMemoryBytes>>20)
	}
	return nil
}

// sumMemoryFields adds up fields of each process's file in /proc. A process that has ended counts as zero.
func sumMemoryFields(processIDs []int, fileName string, fieldNames ...string) (totalBytes int64) {
	for _, processID := range processIDs {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", processID, fileName))
		for _, name := range fieldNames {
			var kibibytes int64
			_, value, _ := strings.Cut(string(content), "\n"+name)
			_, _ = fmt.Sscan(value, &kibibytes)
			totalBytes += kibibytes << 10
		}
	}
	return totalBytes
}
