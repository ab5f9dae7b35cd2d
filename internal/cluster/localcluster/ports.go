package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Ports lie below Linux's ephemeral range, so that no outgoing connection takes
// the port of a process that is being restarted. They lie above 10080, the highest port that browsers refuse.
const (
	firstPort = 10081
	portCount = 18000
)

// portReservations holds a UDP socket on the number of each TCP port in use. Other
// clusters on the machine then skip that port, also while its process is down.
type portReservations []io.Closer

// ReserveAddress returns a loopback address that no local cluster takes until release is called.
func ReserveAddress() (address string, release func(), err error) {
	var reservations portReservations
	address, err = reservations.reserveAddress("")
	return address, reservations.releaseAll, err
}

// reserveAddress returns preferred if it is free, otherwise another loopback address.
func (r *portReservations) reserveAddress(preferred string) (string, error) {
	if preferred != "" && r.tryAddress(preferred) {
		return preferred, nil
	}
	for range portCount {
		if address := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount)); r.tryAddress(address) {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d", firstPort, firstPort+portCount-1)
}

func (r *portReservations) tryAddress(address string) bool {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		reservation.Close()
		return false
	}
	*r = append(*r, reservation)
	return listener.Close() == nil
}

func (r *portReservations) releaseAll() {
	for _, reservation := range *r {
		reservation.Close()
	}
}
