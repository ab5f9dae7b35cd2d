package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// clockCalls lists the system calls that read the date, followed by those that a program makes before it looks up the
// functions of the vDSO. Those functions read the date without a system call.
var clockCalls = []string{"clock_gettime", "gettimeofday", "time", "brk", "arch_prctl"}

// vdsoMapping matches the first address of the vDSO in /proc/PID/maps.
var vdsoMapping = regexp.MustCompile(`(?m)^([0-9a-f]+)-.* \[vdso\]$`)

// answerClockCall gives one of clockCalls the time plus offset. It returns false if the kernel must execute the call.
func answerClockCall(memory *os.File, call *notification, offset time.Duration) (result int64, isAnswered bool) {
	architecture, err := arch.GetInfo("")
	if err != nil {
		return 0, false
	}
	now := time.Now().Add(offset)
	switch architecture.SyscallNumbers[int(call.number)] {
	case "clock_gettime":
		clock := int32(call.arguments[0])
		isDate := clock == unix.CLOCK_REALTIME || clock == unix.CLOCK_REALTIME_COARSE
		return 0, isDate && writeValue(memory, call.arguments[1], unix.NsecToTimespec(now.UnixNano()))
	case "gettimeofday":
		return 0, writeValue(memory, call.arguments[0], unix.NsecToTimeval(now.UnixNano()))
	case "time":
		if call.arguments[0] == 0 || writeValue(memory, call.arguments[0], now.Unix()) {
			return now.Unix(), true
		}
	default:
		hideVDSO(memory, call.threadID)
	}
	return 0, false
}

// hideVDSO renames the symbols in one process's copy of the vDSO, so that its runtime falls back to system calls. After an
// error, the process reads the real date.
func hideVDSO(memory *os.File, threadID uint32) {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", threadID))
	match := vdsoMapping.FindSubmatch(mappings)
	if match == nil {
		return
	}
	address, _ := strconv.ParseInt(string(match[1]), 16, 64)
	page := make([]byte, os.Getpagesize()) // The symbols' names are in the first page.
	if _, err := memory.ReadAt(page, address); err != nil {
		return
	}
	page = bytes.ReplaceAll(bytes.ReplaceAll(page, []byte("__vdso_"), []byte("__none_")), []byte("__kernel_"), []byte("__absent_"))
	_, _ = memory.WriteAt(page, address)
}
