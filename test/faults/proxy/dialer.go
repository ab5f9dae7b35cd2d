package proxy

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// findDialer returns the name of the process that owns the other end of a loopback connection, or
// "" if it is none of pids. Processes learn each other's addresses from the leader, so a separate
// proxy address for each dialer is not possible.
func findDialer(accepted net.Conn, pids map[string]int) (string, error) {
	inode, err := findSocketInode(accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return "", err
	}
	expectedTarget := fmt.Sprintf("socket:[%d]", inode)
	for name, pid := range pids {
		directory := fmt.Sprintf("/proc/%d/fd", pid)
		descriptors, _ := os.ReadDir(directory) // The process may have exited.
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(filepath.Join(directory, descriptor.Name())); target == expectedTarget {
				return name, nil
			}
		}
	}
	return "", nil
}

// socketID is struct inet_diag_sockid of sock_diag(7).
type socketID struct {
	LocalPort, RemotePort [2]byte
	LocalIP, RemoteIP     [16]byte
	Interface             uint32
	Cookie                uint64
}

// diagnosticRequest is a netlink message with struct inet_diag_req_v2.
type diagnosticRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

// diagnosticReply is a netlink message with struct inet_diag_msg.
type diagnosticReply struct {
	Header unix.NlMsghdr
	_      [4]byte
	ID     socketID
	_      [4]uint32
	Inode  uint32
}

// findSocketInode asks the kernel for one socket. Reading /proc/net/tcp would take time
// proportional to all sockets of the machine.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, fmt.Errorf("open a sock_diag socket: %w", err)
	}
	netlink := os.NewFile(uintptr(descriptor), "sock_diag")
	defer netlink.Close()
	request := diagnosticRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: math.MaxUint64}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], uint16(remote.Port))
	copy(request.ID.LocalIP[:], local.IP.To4())
	copy(request.ID.RemoteIP[:], remote.IP.To4())
	if err := binary.Write(netlink, binary.NativeEndian, request); err != nil {
		return 0, err
	}
	buffer := make([]byte, os.Getpagesize())
	if _, err := netlink.Read(buffer); err != nil {
		return 0, err
	}
	var reply diagnosticReply
	if _, err := binary.Decode(buffer, binary.NativeEndian, &reply); err != nil || reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("no TCP socket from %s to %s", local, remote)
	}
	return reply.Inode, nil
}
