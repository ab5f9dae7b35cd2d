package timewarp

import (
	"sync"

	"github.com/kobaltline/twin/internal/base/wakeup"
)

// Link connects one partition to the others of its run. If a frame is lost, the owner of the link
// must cancel the run's context.
type Link interface {
	// Send transmits a copy of frame to a partition. It must not wait for the receiver.
	Send(partition int, frame []byte) error
	// Poll returns the frames that have arrived, without blocking. They are valid until the next Poll.
	Poll() [][]byte
	// Ready returns a channel that has a value whenever frames have arrived since the last Poll.
	Ready() <-chan struct{}
}

// frameBuffer holds frames in one reusable array.
type frameBuffer struct {
	data   []byte
	frames [][]byte
}

// Mailbox is an unbounded queue of frames that implements the receiving half of Link. Credit flow
// control at the senders bounds its size.
type Mailbox struct {
	ready chan struct{}
	// polled belongs to the receiver.
	polled frameBuffer

	mutex   sync.Mutex
	arrived frameBuffer
}

// NewMailbox returns an empty mailbox.
func NewMailbox() *Mailbox { return &Mailbox{ready: make(chan struct{}, 1)} }

// Put adds a copy of frame. It is safe for concurrent use and does not wait for the receiver.
func (m *Mailbox) Put(frame []byte) {
	m.mutex.Lock()
	buffer := &m.arrived
	buffer.data = append(buffer.data, frame...)
	buffer.frames = append(buffer.frames, buffer.data[len(buffer.data)-len(frame):])
	wasEmpty := len(buffer.frames) == 1
	m.mutex.Unlock()
	if wasEmpty {
		wakeup.Send(m.ready)
	}
}

// Poll implements Link.
func (m *Mailbox) Poll() [][]byte {
	m.mutex.Lock()
	m.polled, m.arrived = m.arrived, frameBuffer{data: m.polled.data[:0], frames: m.polled.frames[:0]}
	m.mutex.Unlock()
	return m.polled.frames
}

// Ready implements Link.
func (m *Mailbox) Ready() <-chan struct{} { return m.ready }

// localLink connects the partitions of one process.
type localLink struct {
	*Mailbox
	mailboxes []*Mailbox
}

// NewLocalLinks returns connected links for partitionCount partitions in one process.
func NewLocalLinks(partitionCount int) []Link {
	mailboxes, links := make([]*Mailbox, partitionCount), make([]Link, partitionCount)
	for index := range mailboxes {
		mailboxes[index] = NewMailbox()
		links[index] = localLink{Mailbox: mailboxes[index], mailboxes: mailboxes}
	}
	return links
}

func (l localLink) Send(partition int, frame []byte) error {
	l.mailboxes[partition].Put(frame)
	return nil
}
