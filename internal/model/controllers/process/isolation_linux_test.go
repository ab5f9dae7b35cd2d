package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers/sandbox"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func writePythonScript(t *testing.T, script string) []string {
	t.Helper()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	path := filepath.Join(t.TempDir(), "controller")
	content := "#!/usr/bin/env python3\nimport json, os, socket, subprocess, sys, time\n" + script
	testsupport.RequireNoError(t, os.WriteFile(path, []byte(content), 0o700))
	return []string{path}
}

// readFirstLine returns the first line that script prints as a controller, or else its fault.
func readFirstLine(t *testing.T, script string) string {
	t.Helper()
	started := testsupport.RequireValue((&program{command: writePythonScript(t, script), codec: wire.JSON{}}).startChild(standardIdentity))
	defer started.stop()
	started.setDeadline(time.Now().Add(2 * time.Minute))
	line, err := started.reader.ReadString('\n')
	if err != nil {
		fault := started.stopWithFault(err, started.timeout)
		testsupport.AssertEqual(t, "IsKilled", fault.IsKilled, false)
		return fault.Error()
	}
	return strings.TrimSpace(line)
}

// checkWakeExpression checks an autoscaler whose wake time depends on a Python expression.
func checkWakeExpression(t *testing.T, expression string) CheckResult {
	t.Helper()
	command := writePythonScript(t, `for line in sys.stdin:
    batch = json.loads(line)
    decisions = [{"wake": {"at": request["now"] + 1 + `+expression+`}} for request in batch["autoscaler"]]
    print(json.dumps({"id": batch["id"], "decisions": decisions}), flush=True)`)
	result := testsupport.RequireValue(Check(t.Context(), CheckOptions{Command: command, Roles: allRoles[:1], Codecs: allCodecs[:1], Timeout: time.Minute}))[0]
	if result.Fault != nil && result.Fault.Kind != FaultNondeterministic {
		t.Fatal(result.Fault)
	}
	return result
}

func TestCheckFindsADependencyOnTheHostNameOrTheLocalDate(t *testing.T) {
	t.Parallel()
	for _, expression := range []string{"len(os.uname().nodename)", `int(time.strftime("%d%H"))`} {
		if result := checkWakeExpression(t, expression); result.Status != CheckFailed {
			t.Errorf("a controller that reads %s has the status %s", expression, result.Status)
		}
	}
}

func TestCheckFindsADependencyOnTheUTCDate(t *testing.T) {
	t.Parallel()
	for expression, expected := range map[string]CheckStatus{
		"time.gmtime().tm_year": CheckFailed, "(time.gmtime().tm_wday == 6)": CheckFailed, "int(time.time() // 86400)": CheckFailed,
		"0 * time.gmtime().tm_year": CheckPassed,
	} {
		testsupport.AssertEqual(t, "status with "+expression, checkWakeExpression(t, expression).Status, expected)
	}
}

func TestCheckFindsADependencyOnAFutureDate(t *testing.T) {
	t.Parallel()
	nextYear := time.Now().UTC().Year() + 1
	testsupport.AssertEqual(t, "status", checkWakeExpression(t, fmt.Sprintf("(time.gmtime().tm_year > %d)", nextYear)).Status, CheckFailed)
	t.Run("slow reply", func(t *testing.T) {
		// The delays add up to 2.6 s, as do those of forwarded reads of the clock on a loaded machine.
		expression := fmt.Sprintf("(time.gmtime().tm_year > %d and not time.sleep(0.02))", nextYear)
		testsupport.AssertEqual(t, "status", checkWakeExpression(t, expression).Status, CheckFailed)
	})
	t.Run("one year", func(t *testing.T) {
		status := checkWakeExpression(t, fmt.Sprintf("(time.gmtime().tm_year == %d)", nextYear+1)).Status
		knownbug.Expect(t, "controller-may-depend-on-date", status == CheckPassed, "a controller that decides otherwise in one future year passes")
	})
}

func TestCheckPassesAControllerWithAnAbsoluteTimeout(t *testing.T) {
	t.Parallel()
	// The controller exits if sem_timedwait returns over half of its 20 ms early.
	command := writePythonScript(t, `import ctypes
libc, semaphore, start = ctypes.CDLL(None), ctypes.create_string_buffer(64), time.monotonic()
libc.sem_init(semaphore, 0, 0)
libc.sem_timedwait(semaphore, (ctypes.c_long * 2)(*divmod(time.time_ns() + 20_000_000, 10**9)))
assert time.monotonic() - start > 0.01
for line in sys.stdin:
    batch = json.loads(line)
    print(json.dumps({"id": batch["id"], "decisions": [{} for _ in batch["autoscaler"]]}), flush=True)`)
	results := testsupport.RequireValue(Check(t.Context(), CheckOptions{Command: command, Roles: allRoles[:1], Codecs: allCodecs[:1], Timeout: DefaultTimeout}))
	testsupport.AssertEqual(t, "fault", results[0].Fault, nil)
}

func TestControllerReadsTheSameHostNameAndTimeZoneOnEveryMachine(t *testing.T) {
	t.Parallel()
	output := readFirstLine(t, `print(socket.gethostname(), subprocess.check_output(["uname", "-n"], text=True).strip(), os.environ.get("TZ"))`)
	testsupport.AssertEqual(t, "output", output, "localhost localhost UTC")
}

func TestMemoryLimitCoversAllProcessesOfAController(t *testing.T) {
	output := readFirstLine(t, fmt.Sprintf("os.fork()\nregion = b'x' * %d\ntime.sleep(600)", sandbox.MaxMemoryBytes/4*3))
	if !strings.Contains(output, "crashed: its 2 processes use") {
		t.Errorf("two processes with 1.5 times MaxMemoryBytes: %s", output)
	}
}

func TestMemoryThatForksShareCountsOnce(t *testing.T) {
	script := fmt.Sprintf("region = b'x' * %d\nos.fork(); os.fork(); os.fork()\ntime.sleep(1)\nos.write(1, b'alive\\n')", sandbox.MaxMemoryBytes/4)
	testsupport.AssertEqual(t, "output", readFirstLine(t, script), "alive")
}

func TestProcessCountOfAControllerIsLimited(t *testing.T) {
	output := readFirstLine(t, fmt.Sprintf("for _ in range(%d): os.posix_spawn('/bin/sleep', ['sleep', '600'], {})\ntime.sleep(600)", sandbox.MaxProcessCount))
	if expected := fmt.Sprintf("crashed: it has %d processes", sandbox.MaxProcessCount+1); !strings.Contains(output, expected) {
		t.Errorf("output is %q; expected %q", output, expected)
	}
}

func TestLargeValidStatesDoNotExceedTheResponseLimitTogether(t *testing.T) {
	command := writePythonScript(t, `for line in sys.stdin:
    batch = json.loads(line)
    print(json.dumps({"id": batch["id"], "decisions": [{"state": "A" * (1 << 20)}] * len(batch["autoscaler"])}), flush=True)`)
	processes := newPool(&program{command: command, codec: wire.JSON{}, timeout: time.Minute})
	defer processes.close()
	requests := slices.Repeat([][]byte{wire.Autoscaler.AppendInput(nil, new(controller.AutoscalerInput))}, 70)
	replies, err := processes.exchange(t.Context(), requests, new(atomic.Int64))
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "reply count", len(replies), len(requests))
}

func TestCheckPassesAControllerThatOnlyFormatsTheLocalTime(t *testing.T) {
	t.Parallel()
	result := checkWakeExpression(t, `0 * len(__import__("datetime").datetime.now().astimezone().isoformat())`)
	testsupport.AssertEqual(t, "status", result.Status, CheckPassed)
}

func TestAlternateTimeZoneAlwaysHasAnotherDate(t *testing.T) {
	offsets := map[string]time.Duration{"GMT+12": -12 * time.Hour, "GMT-14": 14 * time.Hour}
	for minute := range 24 * 60 {
		now := time.Date(2026, time.May, 5, 0, minute, 0, 0, time.UTC)
		if name := selectAlternateIdentity(now).timeZone; now.Add(offsets[filepath.Base(name)]).Day() == now.Day() {
			t.Fatalf("at %v, time zone %s has the UTC date", now, name)
		}
	}
}
