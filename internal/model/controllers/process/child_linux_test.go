package process

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

// parentVariable makes TestDescendantsEndWithAKilledParent act as the parent of a controller.
const parentVariable = "TWIN_TEST_CONTROLLER_PARENT"

// startWithDescendant returns a controller that exits after one line of input, and the ID of its child.
func startWithDescendant(t *testing.T) (*child, int) {
	t.Helper()
	script := "sleep 600 >/dev/null 2>&1 & echo $!; read -r line"
	started := testsupport.RequireValue((&program{command: []string{"/bin/sh", "-c", script}}).startChild(standardIdentity))
	return started, readProcessID(started.reader)
}

func readProcessID(reader *bufio.Reader) int {
	return testsupport.RequireValue(strconv.Atoi(strings.TrimSpace(testsupport.RequireValue(reader.ReadString('\n')))))
}

func requireProcessExit(t *testing.T, processID int) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID)); err != nil || strings.Contains(string(status), ") Z ") {
			return
		}
	}
	_ = syscall.Kill(processID, syscall.SIGKILL)
	t.Fatalf("process %d still runs", processID)
}

func TestDescendantsEndWithAnExitedController(t *testing.T) {
	t.Parallel()
	started, descendantID := startWithDescendant(t)
	defer started.stop()
	testsupport.RequireValue(started.stdin.WriteString("\n"))
	requireProcessExit(t, descendantID)
}

func TestDescendantsEndWithAKilledParent(t *testing.T) {
	t.Parallel()
	if os.Getenv(parentVariable) != "" {
		started, descendantID := startWithDescendant(t)
		fmt.Println(descendantID)
		<-started.exited
		return
	}
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), parentVariable+"=1")
	output := testsupport.RequireValue(parent.StdoutPipe())
	testsupport.RequireNoError(t, parent.Start())
	descendantID := readProcessID(bufio.NewReader(output))
	_, _ = parent.Process.Kill(), parent.Wait()
	requireProcessExit(t, descendantID)
}
