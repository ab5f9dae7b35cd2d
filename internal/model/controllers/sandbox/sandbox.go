// Package sandbox starts a controller executable without a network, without access to files beyond its
// runtime, and with a memory limit. The running program executes itself as a launcher, which restricts
// its own process and then executes the controller. The restrictions are inherited and cannot be lifted.
package sandbox

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// PathsVariable lists further files and directories that controllers may read, separated as in PATH.
	PathsVariable = "TWIN_CONTROLLER_PATHS"
	// ModeVariable disables the sandbox if it is "off". That lets controllers run on a kernel without
	// Landlock, and gives them all privileges of the process. See journal/controller-sandbox.md.
	ModeVariable = "TWIN_CONTROLLER_SANDBOX"
	// MaxMemoryBytes limits the writable memory of each process.
	MaxMemoryBytes = 1 << 30
	// launcherName is the argv[0] that makes the running program a launcher.
	launcherName = "twin-controller-sandbox"
)

// runtimePaths holds interpreters, shared libraries and what language runtimes read at their start.
var runtimePaths = []string{
	"/bin", "/sbin", "/lib", "/lib64", "/usr/bin", "/usr/sbin", "/usr/lib", "/usr/lib64", "/usr/libexec", "/usr/share",
	"/usr/local/bin", "/usr/local/lib", "/etc/ld.so.cache", "/dev/urandom", "/dev/zero", "/sys/devices/system/cpu",
}

// NewCommand returns the command that runs arguments in the sandbox. It may also read readablePaths.
func NewCommand(arguments, readablePaths []string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	if os.Getenv(ModeVariable) == "off" || command.Err != nil {
		return command
	}
	paths := slices.Concat(runtimePaths, readablePaths, filepath.SplitList(os.Getenv(PathsVariable)),
		listInterpreterPaths(command.Path), []string{command.Path})
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == "--" })
	command.Args = slices.Concat([]string{launcherName}, paths, []string{"--", command.Path}, arguments[1:])
	command.Path, command.Err = launcherPath, errUnsupported
	return command
}

// listInterpreterPaths returns the installation of a script's interpreter, such as a virtual environment.
func listInterpreterPaths(script string) []string {
	interpreter, err := exec.LookPath(readInterpreterName(script))
	if err != nil {
		return nil
	}
	target, _ := filepath.EvalSymlinks(interpreter)
	paths := []string{interpreter}
	for _, path := range []string{interpreter, target} {
		prefix := filepath.Dir(filepath.Dir(path))
		if !slices.Contains([]string{".", "/", "/usr", "/usr/local", filepath.Clean(os.Getenv("HOME"))}, prefix) {
			paths = append(paths, prefix)
		}
	}
	return paths
}

// readInterpreterName returns the program on a script's #! line, or the empty string.
func readInterpreterName(script string) string {
	file, err := os.Open(script)
	if err != nil {
		return ""
	}
	defer file.Close()
	line, _, _ := bufio.NewReader(file).ReadLine()
	command, isScript := strings.CutPrefix(string(line), "#!")
	for word := range strings.FieldsSeq(command) {
		if isScript && filepath.Base(word) != "env" && !strings.HasPrefix(word, "-") {
			return word
		}
	}
	return ""
}
