package autoscaler

import (
	"encoding/binary"
	"fmt"

	"github.com/kobaltline/twin/controller"
)

// The state is the scale-down window as a monotonic queue. It starts with the
// currentCount recommendation, which holds until the next call. Higher, earlier
// recommendations follow in descending order, each with its expiry time. An
// empty state means that the standing recommendation is the current size.
const (
	hostCountBytes = 4
	entryBytes     = hostCountBytes + 8
)

// advanceWindow makes recommended the standing recommendation and returns the
// highest one in the window. It writes the new window to decision.State and the
// next expiry to decision.Wake.At.
func advanceWindow(input *controller.AutoscalerInput, recommended int, decision *controller.Decision) (int, error) {
	currentCount, entries := input.Observation.Total(), input.State
	if len(entries) > 0 {
		if len(entries)%entryBytes != hostCountBytes {
			return 0, fmt.Errorf("state has an invalid length of %d bytes", len(entries))
		}
		currentCount, entries = int(binary.LittleEndian.Uint32(entries)), entries[hostCountBytes:]
	}

	highest := recommended
	decision.State = binary.LittleEndian.AppendUint32(decision.State, uint32(recommended))
	retainEntry := func(hostCount int, expiry controller.Millis) {
		if hostCount <= recommended || expiry <= input.Now {
			return
		}
		if hostCount > highest {
			highest, decision.Wake.At = hostCount, expiry
		}
		decision.State = binary.LittleEndian.AppendUint32(decision.State, uint32(hostCount))
		decision.State = binary.LittleEndian.AppendUint64(decision.State, uint64(expiry))
	}
	for ; len(entries) > 0; entries = entries[entryBytes:] {
		retainEntry(int(binary.LittleEndian.Uint32(entries)), int64(binary.LittleEndian.Uint64(entries[hostCountBytes:])))
	}
	retainEntry(currentCount, input.Now+input.Settings.ScaleDownWindow)
	return highest, nil
}
