// Package sandbox starts a controller executable without a network, without access to files beyond its
// runtime, and with a memory limit. The running program executes itself as a launcher, which restricts
// its own process and then executes the controller. The restrictions are inherited and cannot be lifted.
package sandbox

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// PathsVariable lists further files and directories that controllers may read, separated as in PATH.
	PathsVariable = "TWIN_CONTROLLER_PATHS"
	// ModeVariable disables the sandbox if it is "off". That lets controllers run on a kernel without
	// Landlock, and gives them all privileges of the process. See journal/controller-sandbox.md.
	ModeVariable = "TWIN_CONTROLLER_SANDBOX"
	// MaxMemoryBytes limits the private memory that each process maps, and that all processes of a controller use together.
	MaxMemoryBytes = 1 << 30
	// MaxProcessCount limits a controller's process and its descendants.
	MaxProcessCount = 256
	// launcherName is the argv[0] that makes the running program a launcher.
	launcherName = "twin-controller-sandbox"
	// environmentFileName marks a Python virtual environment.
	environmentFileName = "pyvenv.cfg"
	// shimDirectoryName is the directory in which pyenv, rbenv and asdf keep the programs that select a version.
	shimDirectoryName = "shims"
)

// installationNames lists the readable entries of an interpreter's prefix, and versionManagerNames the further
// ones of a version manager's root.
var (
	installationNames   = []string{"bin", "lib", "lib64", "libexec", environmentFileName}
	versionManagerNames = []string{shimDirectoryName, "version", "versions", "installs", "plugins", "pyenv.d", "rbenv.d"}
)

// runtimePaths holds interpreters, shared libraries and what language runtimes read at their start.
var runtimePaths = []string{
	"/bin", "/sbin", "/lib", "/lib64", "/usr/bin", "/usr/sbin", "/usr/lib", "/usr/lib64", "/usr/libexec", "/usr/share",
	"/usr/local/bin", "/usr/local/lib", "/etc/ld.so.cache", "/etc/ssl/openssl.cnf", "/etc/pki/tls/openssl.cnf",
	"/dev/urandom", "/dev/zero", "/sys/devices/system/cpu",
}

// Identity is what a sandboxed process reads about its machine.
type Identity struct {
	HostName string
	// ClockOffset is added to the date. Unless it is 0, each read of a clock takes about 0.1 ms, and the kernel still compares
	// an absolute timeout with the real date: with a negative offset it expires at once, and with a positive one late.
	ClockOffset time.Duration
}

func isDisabled() bool { return os.Getenv(ModeVariable) == "off" }

// NewCommand returns the command that runs arguments in the sandbox. It may also read readablePaths.
func NewCommand(arguments, readablePaths []string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	if isDisabled() || command.Err != nil {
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
	paths := append(listInstallationPaths(target), target)
	// A link belongs to no installation, unless it is that of a virtual environment or of a version manager.
	directory := filepath.Dir(interpreter)
	if _, err := os.Stat(filepath.Join(filepath.Dir(directory), environmentFileName)); err == nil || filepath.Base(directory) == shimDirectoryName {
		paths = append(paths, listInstallationPaths(interpreter)...)
	}
	return paths
}

// listInstallationPaths returns the programs and libraries that were installed with interpreter. It omits the
// remainder of their prefix, which may be a directory such as ~/.local.
func listInstallationPaths(interpreter string) (paths []string) {
	directory := filepath.Dir(interpreter)
	prefix := filepath.Dir(directory)
	if slices.Contains([]string{".", "/", "/usr", "/usr/local", filepath.Clean(os.Getenv("HOME"))}, prefix) {
		return nil
	}
	var names []string
	switch filepath.Base(directory) {
	case "bin":
		names = installationNames
		language := strings.TrimRight(filepath.Base(interpreter), "0123456789.")
		// Glob fails only for a malformed pattern, which matches nothing.
		paths, _ = filepath.Glob(filepath.Join(prefix, "share", cmp.Or(language, filepath.Base(interpreter))+"*"))
	case shimDirectoryName:
		names = slices.Concat(installationNames, versionManagerNames)
	}
	for _, name := range names {
		paths = append(paths, filepath.Join(prefix, name))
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
