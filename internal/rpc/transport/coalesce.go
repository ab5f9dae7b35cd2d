package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

// maxCoalescedBytes bounds the plaintext whose TLS records are written together.
const maxCoalescedBytes = 256 << 10

// coalescingSocket lies below TLS, which would make a system call for each record of 16 KiB.
type coalescingSocket struct {
	net.Conn

	mutex        sync.Mutex
	isCoalescing bool
	records      []byte
}

func (s *coalescingSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isCoalescing {
		return s.Conn.Write(record)
	}
	s.records = append(s.records, record...)
	return len(record), nil
}

func (s *coalescingSocket) startCoalescing() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCoalescing, s.records = true, s.records[:0]
}

func (s *coalescingSocket) flushRecords() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCoalescing = false
	_, err := s.Conn.Write(s.records)
	return err
}

// writeCoalesced writes data to a TLS connection over a *coalescingSocket.
func writeCoalesced(connection *tls.Conn, data []byte) error {
	socket := connection.NetConn().(*coalescingSocket)
	for part := range slices.Chunk(data, maxCoalescedBytes) {
		socket.startCoalescing()
		if _, err := connection.Write(part); err != nil {
			return err
		}
		if err := socket.flushRecords(); err != nil {
			return err
		}
	}
	return nil
}
