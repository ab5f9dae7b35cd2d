package sandbox

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"unsafe"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// A UTS namespace needs privileges, and no namespace shifts the date. So the launcher has seccomp forward each uname call to its
// parent, which answers it, and on request each read of the clock.
const (
	// forwardUnameFlag, as the launcher's first argument, makes it send a seccomp listener to parentDescriptor.
	forwardUnameFlag = "--forward-uname"
	// forwardClockFlag does the same, and forwards clockCalls too.
	forwardClockFlag = "--forward-clock"
	parentDescriptor = 3
)

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id        uint64
	threadID  uint32
	_         uint32
	number    int32
	_         [12]byte
	arguments [6]uint64
}

// notificationResponse is the kernel's struct seccomp_notif_resp.
type notificationResponse struct {
	id    uint64
	value int64
	_     int32
	flags uint32
}

// StartWithIdentity starts a command of NewCommand, whose processes read identity until ctx ends.
// They read the real values if the system lets twin neither intercept a system call nor write to their memory.
func StartWithIdentity(ctx context.Context, command *exec.Cmd, identity Identity) error {
	if command.Args[0] != launcherName {
		return command.Start()
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	launcherSocket := os.NewFile(uintptr(sockets[1]), "launcher socket")
	defer launcherSocket.Close()
	go serveDescriptor(ctx, sockets[0], func() {
		if listener, isReceived := receiveDescriptor(sockets[0]); isReceived {
			go serveDescriptor(ctx, listener, func() { answerCall(listener, identity) })
		}
	})
	flag := forwardUnameFlag
	if identity.ClockOffset != 0 {
		flag = forwardClockFlag
	}
	command.Args, command.ExtraFiles = slices.Insert(command.Args, 1, flag), []*os.File{launcherSocket}
	return command.Start()
}

// serveDescriptor calls handleInput whenever descriptor is readable. It closes descriptor at a hangup or when ctx ends.
func serveDescriptor(ctx context.Context, descriptor int, handleInput func()) {
	_ = unix.SetNonblock(descriptor, true) // Fails only for a closed descriptor, as does SyscallConn.
	file := os.NewFile(uintptr(descriptor), "sandbox")
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	connection, _ := file.SyscallConn()
	_ = connection.Read(func(uintptr) bool {
		for ctx.Err() == nil {
			events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
			// A listener reports POLLERR if a signal has interrupted the call.
			if _, err := unix.Poll(events, 0); err != nil || events[0].Revents == unix.POLLERR {
				continue
			}
			if events[0].Revents&unix.POLLIN != 0 {
				handleInput()
			}
			if events[0].Revents != unix.POLLIN {
				return events[0].Revents != 0
			}
		}
		return true
	})
}

func receiveDescriptor(socket int) (descriptor int, isReceived bool) {
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, false
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLength])
	for _, message := range messages {
		if descriptors, _ := unix.ParseUnixRights(&message); len(descriptors) > 0 {
			return descriptors[0], true
		}
	}
	return 0, false
}

// answerCall completes one forwarded call, or lets the kernel do that. The ioctls fail if its thread has ended or was interrupted.
func answerCall(listener int, identity Identity) {
	var call notification
	if !callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) {
		return
	}
	response := notificationResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	defer callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", call.threadID), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer memory.Close()
	// While the call is pending, its thread's ID cannot have been reused.
	if !callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&call.id)) {
		return
	}
	var isAnswered bool
	if call.number == unix.SYS_UNAME {
		isAnswered = writeUnameResult(memory, &call, identity.HostName)
	} else {
		response.value, isAnswered = answerClockCall(memory, &call, identity.ClockOffset)
	}
	if isAnswered {
		response.flags = 0
	}
}

func writeUnameResult(memory *os.File, call *notification, hostName string) (isWritten bool) {
	var result unix.Utsname
	if unix.Uname(&result) != nil {
		return false
	}
	clear(result.Nodename[copy(result.Nodename[:], hostName):])
	return writeValue(memory, call.arguments[0], result)
}

// writeValue stores a value of a kernel type at an address of another process.
func writeValue(memory *os.File, address uint64, value any) (isWritten bool) {
	return binary.Write(io.NewOffsetWriter(memory, int64(address)), binary.NativeEndian, value) == nil
}

func callIoctl(descriptor int, request uintptr, argument unsafe.Pointer) (hasSucceeded bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument)); errno != unix.EINTR {
			return errno == 0
		}
	}
}

// forwardCalls runs in the launcher, before sendmsg is denied.
func forwardCalls(names []string) error {
	defer unix.Close(parentDescriptor)
	architecture, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	// seccomp.LoadFilter would discard the listener.
	const load, jumpIfEqual, numberOffset, architectureOffset = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, 0, 4
	allow := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	filter := []unix.SockFilter{
		{Code: load, K: architectureOffset}, {Code: jumpIfEqual, K: uint32(architecture.ID), Jt: 1}, allow, {Code: load, K: numberOffset},
	}
	for _, name := range names {
		if number, exists := architecture.SyscallNames[name]; exists {
			filter = append(filter, unix.SockFilter{Code: jumpIfEqual, K: uint32(number), Jf: 1}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
		}
	}
	filter = append(filter, allow)
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno == 0 { // A process has one listener at most, and some container runtimes take it.
		err = unix.Sendmsg(parentDescriptor, []byte{0}, unix.UnixRights(int(listener)), nil, 0)
	}
	return err
}
