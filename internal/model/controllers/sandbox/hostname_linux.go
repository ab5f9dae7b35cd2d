package sandbox

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"unsafe"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// A UTS namespace needs privileges. So the launcher has seccomp forward each uname call to its parent, which answers it.
const (
	// forwardUnameFlag, as the launcher's first argument, makes it send a seccomp listener to parentDescriptor.
	forwardUnameFlag = "--forward-uname"
	parentDescriptor = 3
)

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id        uint64
	threadID  uint32
	_         [20]byte
	arguments [6]uint64
}

// notificationResponse is the kernel's struct seccomp_notif_resp.
type notificationResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// StartWithHostName starts a command of NewCommand, whose processes read hostName as the machine's name until ctx ends.
// They read the real one if the system lets twin neither intercept a system call nor write to their memory.
func StartWithHostName(ctx context.Context, command *exec.Cmd, hostName string) error {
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
			go serveDescriptor(ctx, listener, func() { answerUname(listener, hostName) })
		}
	})
	command.Args, command.ExtraFiles = slices.Insert(command.Args, 1, forwardUnameFlag), []*os.File{launcherSocket}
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

// answerUname completes one forwarded call. The ioctls fail if its thread has ended or was interrupted.
func answerUname(listener int, hostName string) {
	var call notification
	if !callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) {
		return
	}
	response := notificationResponse{id: call.id}
	if !writeUnameResult(listener, &call, hostName) {
		response.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
}

func writeUnameResult(listener int, call *notification, hostName string) (isWritten bool) {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", call.threadID), os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer memory.Close()
	var result unix.Utsname
	// While the call is pending, its thread's ID cannot have been reused.
	if !callIoctl(listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&call.id)) || unix.Uname(&result) != nil {
		return false
	}
	clear(result.Nodename[copy(result.Nodename[:], hostName):])
	_, err = memory.WriteAt(unsafe.Slice((*byte)(unsafe.Pointer(&result)), unsafe.Sizeof(result)), int64(call.arguments[0]))
	return err == nil
}

func callIoctl(descriptor int, request uintptr, argument unsafe.Pointer) (hasSucceeded bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument)); errno != unix.EINTR {
			return errno == 0
		}
	}
}

// forwardUname runs in the launcher, before sendmsg is denied.
func forwardUname() error {
	defer unix.Close(parentDescriptor)
	architecture, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	// seccomp.LoadFilter would discard the listener.
	const load, jumpIfEqual, numberOffset, architectureOffset = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, 0, 4
	filter := []unix.SockFilter{
		{Code: load, K: architectureOffset},
		{Code: jumpIfEqual, K: uint32(architecture.ID), Jf: 3},
		{Code: load, K: numberOffset},
		{Code: jumpIfEqual, K: unix.SYS_UNAME, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno == 0 { // A process has one listener at most, and some container runtimes take it.
		err = unix.Sendmsg(parentDescriptor, []byte{0}, unix.UnixRights(int(listener)), nil, 0)
	}
	return err
}
