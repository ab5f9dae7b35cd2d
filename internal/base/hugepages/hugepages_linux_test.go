package hugepages_test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/kobaltline/twin/internal/base/hugepages"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestLaterAllocationsAreAdvisedAndTheRangeIsNotResident(t *testing.T) {
	const sizeBytes = 1 << 30
	if hugepages.AdviseHeap(sizeBytes) == 0 {
		t.Skip("this kernel does not give huge pages on request")
	}
	var pageCount, residentCount int
	testsupport.RequireValue(fmt.Sscan(string(testsupport.RequireValue(os.ReadFile("/proc/self/statm"))), &pageCount, &residentCount))
	if residentBytes := residentCount * os.Getpagesize(); residentBytes > sizeBytes/4 {
		t.Errorf("%d bytes are resident: expected under a quarter of the %d advised ones", residentBytes, sizeBytes)
	}

	buffer := make([]byte, 32<<20)
	defer runtime.KeepAlive(buffer)
	address, isInMapping, flags := uintptr(unsafe.Pointer(&buffer[len(buffer)-1])), false, ""
	for line := range strings.Lines(string(testsupport.RequireValue(os.ReadFile("/proc/self/smaps")))) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInMapping = start <= address && address < end
		} else if isInMapping && strings.HasPrefix(line, "VmFlags:") {
			flags = line
		}
	}
	if !strings.Contains(flags, " hg") {
		t.Errorf("the mapping of a later allocation has %q: expected the flag hg", flags)
	}
}
