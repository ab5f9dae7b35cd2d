package sandbox

import (
	"fmt"
	"os"
	"slices"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	"github.com/landlock-lsm/go-landlock/landlock"
	landlockcall "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

const (
	launcherPath = "/proc/self/exe"
	// launchFailureCode is a shell's exit code for a file that it cannot execute.
	launchFailureCode = 126
)

var errUnsupported error

// deniedCalls holds the system calls that reach outside the process and that Landlock does not restrict.
var deniedCalls = []string{
	// Every network protocol and Unix sockets. An io_uring can open sockets too.
	"socket", "connect", "sendto", "sendmsg", "sendmmsg", "io_uring_setup",
	// Other processes, and leaving the process group that twin kills.
	"ptrace", "process_vm_readv", "process_vm_writev", "setsid", "setpgid",
	// File metadata.
	"chmod", "fchmod", "fchmodat", "fchmodat2", "chown", "fchown", "fchownat", "lchown", "truncate",
	"utime", "utimes", "utimensat", "futimesat", "setxattr", "lsetxattr", "fsetxattr", "removexattr", "lremovexattr", "fremovexattr",
	// State that outlives the process, and namespaces.
	"add_key", "keyctl", "request_key", "shmget", "msgget", "semget", "mq_open", "bpf", "perf_event_open", "unshare", "setns",
}

// signalCalls are denied too, unless Landlock can confine signals to the sandbox.
var signalCalls = []string{"kill", "rt_sigqueueinfo", "pidfd_open"}

const signalScopeVersion = 6

// init runs on the main thread before main, in every program that can start a controller, tests included.
func init() {
	separator := slices.Index(os.Args, "--")
	if separator < 0 || os.Args[0] != launcherName {
		return
	}
	readablePaths, command := os.Args[1:separator], os.Args[separator+1:]
	forwardedCalls := map[string][]string{forwardUnameFlag: {"uname"}, forwardClockFlag: append(clockCalls, "uname")}[os.Args[1]]
	if forwardedCalls != nil {
		readablePaths = readablePaths[1:]
	}
	err := restrictProcess(readablePaths, forwardedCalls)
	if err == nil {
		err = unix.Exec(command[0], command, os.Environ())
	}
	fmt.Fprintln(os.Stderr, "it could not be started in the sandbox:", err)
	os.Exit(launchFailureCode)
}

func restrictProcess(readablePaths, forwardedCalls []string) error {
	if err := restrictFiles(readablePaths); err != nil {
		return fmt.Errorf("restrict files with Landlock: %w; %s=off runs controllers without a sandbox", err, ModeVariable)
	}
	if err := unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: MaxMemoryBytes, Max: MaxMemoryBytes}); err != nil {
		return fmt.Errorf("limit memory: %w", err)
	}
	// With no_new_privs, which Landlock has set, not even root regains capabilities by executing a file.
	var noCapabilities [2]unix.CapUserData
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &noCapabilities[0]); err != nil {
		return fmt.Errorf("drop capabilities: %w", err)
	}
	if forwardedCalls != nil {
		if err := forwardCalls(forwardedCalls); err != nil {
			return fmt.Errorf("replace the host name: %w", err)
		}
	}
	return denySystemCalls()
}

func restrictFiles(readablePaths []string) error {
	// BestEffort would otherwise accept a kernel without any Landlock.
	if _, err := landlockcall.LandlockGetABIVersion(); err != nil {
		return err
	}
	rules := []landlock.Rule{landlock.RWFiles(os.DevNull)}
	for _, path := range readablePaths {
		information, err := os.Stat(path)
		switch {
		case err != nil: // Not every system has all runtimePaths.
		case information.IsDir():
			rules = append(rules, landlock.RODirs(path))
		default:
			rules = append(rules, landlock.ROFiles(path))
		}
	}
	return landlock.V6.BestEffort().Restrict(rules...)
}

func denySystemCalls() error {
	architecture, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	names := deniedCalls
	if version, _ := landlockcall.LandlockGetABIVersion(); version < signalScopeVersion {
		names = append(names, signalCalls...)
	}
	existing := slices.DeleteFunc(names, func(name string) bool {
		_, exists := architecture.SyscallNames[name]
		return !exists
	})
	denied := seccomp.SyscallGroup{Action: seccomp.ActionErrno, Names: existing, NamesWithCondtions: listForeignProcessCalls()}
	return seccomp.LoadFilter(seccomp.Filter{
		NoNewPrivs: true,
		Policy: seccomp.Policy{
			DefaultAction: seccomp.ActionAllow,
			Syscalls:      []seccomp.SyscallGroup{denied},
		},
	})
}

// listForeignProcessCalls returns the calls that set the limits or the priority of a process other than the caller
// and the controller, which keeps the launcher's process ID.
func listForeignProcessCalls() []seccomp.NameWithConditions {
	differs := func(argument uint32, value int) seccomp.Condition {
		return seccomp.Condition{Argument: argument, Operation: seccomp.NotEqual, Value: uint64(value)}
	}
	return []seccomp.NameWithConditions{
		{Name: "prlimit64", Conditions: seccomp.ArgumentConditions{differs(0, 0), differs(0, os.Getpid()), differs(2, 0)}},
		{Name: "setpriority", Conditions: seccomp.ArgumentConditions{differs(1, 0), differs(1, os.Getpid())}},
		{Name: "setpriority", Conditions: seccomp.ArgumentConditions{{Argument: 0, Operation: seccomp.Equal, Value: unix.PRIO_USER}}},
	}
}
