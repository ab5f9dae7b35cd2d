package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// clockTick is the unit of /proc/stat, which Linux fixes on all supported architectures.
const clockTick = 10 * time.Millisecond

// minMachineCPUWindow is the shortest mean of the whole host's CPU that an agent reports. Bursts of other
// programs dominate a shorter one.
const minMachineCPUWindow = 30 * time.Second

// cpuMeter sums the CPU time of a cgroup, or of the whole host if cgroupDirectory is empty.
type cpuMeter struct {
	cgroupDirectory string
	previous, total time.Duration
}

// readTotal never decreases, although a service manager replaces the cgroup at each restart.
func (m *cpuMeter) readTotal() (time.Duration, error) {
	current, err := m.readCounter()
	if err != nil {
		return 0, err
	}
	if current < m.previous {
		m.previous = 0
	}
	m.total += current - m.previous
	m.previous = current
	return m.total, nil
}

func (m *cpuMeter) readCounter() (time.Duration, error) {
	if m.cgroupDirectory != "" {
		var microseconds int64
		err := scanFile(filepath.Join(m.cgroupDirectory, "cpu.stat"), "usage_usec %d", &microseconds)
		return time.Duration(microseconds) * time.Microsecond, err
	}
	var user, nice, system, idle, ioWait, interrupt, softInterrupt int64
	err := scanFile("/proc/stat", "cpu %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt)
	return time.Duration(user+nice+system+interrupt+softInterrupt) * clockTick, err
}

func scanFile(path, format string, fields ...any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if _, err := fmt.Sscanf(string(content), format, fields...); err != nil {
		return fmt.Errorf("%s does not start with %q: %w", path, format, err)
	}
	return nil
}
