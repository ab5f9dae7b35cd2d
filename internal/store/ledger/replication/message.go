package replication

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

const wireVersion = 1

type messageKind uint8

const (
	// kindRaft carries a Raft message as its payload.
	kindRaft messageKind = iota + 1
	// kindBootIDs answers a message that carried outdated boot IDs.
	kindBootIDs
	// kindProbe asks for a kindProbeReply, whose header describes the sender's disk.
	kindProbe
	kindProbeReply
	// kindFetch asks for the log after the sender's applied index. One of the next three answers it.
	kindFetch
	// kindCommittedEntries carries committed entries; more of the log follows.
	kindCommittedEntries
	// kindLogSuffix carries all remaining entries.
	kindLogSuffix
	// kindCompacted means that the requested entries are only available as a state transfer.
	kindCompacted
)

// header is the fixed-size part of a message. All but Version, Kind and To describe the sender.
type header struct {
	Version uint8
	Kind    messageKind
	// From and To are indexes in the peer list.
	From, To     uint8
	ReplicaCount uint8
	PastBarrier  bool
	Initialized  bool
	ClusterID    storage.ClusterID
	Term         uint64
	Last         storage.Position
	AppliedIndex uint64
}

// message is the unit of communication between replicas. It may be lost, delayed or duplicated.
type message struct {
	header
	bootIDs []storage.BootID
	// payload is a Raft message, or the Entries after Index in an answer to kindFetch.
	payload *raftpb.Message
}

func encodeMessage(m message) ([]byte, error) {
	data, err := binary.Append(nil, binary.BigEndian, m.header)
	if err != nil {
		return nil, err
	}
	if data, err = binary.Append(data, binary.BigEndian, m.bootIDs); err != nil {
		return nil, err
	}
	return proto.MarshalOptions{}.MarshalAppend(data, m.payload)
}

func decodeMessage(data []byte) (message, error) {
	m := message{payload: &raftpb.Message{}}
	headerBytes, err := binary.Decode(data, binary.BigEndian, &m.header)
	if err != nil {
		return m, fmt.Errorf("decode message header: %w", err)
	}
	if m.Version != wireVersion {
		return m, fmt.Errorf("message has version %d, expected %d", m.Version, wireVersion)
	}
	if m.From >= m.ReplicaCount || m.To >= m.ReplicaCount || m.From == m.To {
		return m, fmt.Errorf("message from replica %d to %d is invalid for %d replicas", m.From, m.To, m.ReplicaCount)
	}
	m.bootIDs = make([]storage.BootID, m.ReplicaCount)
	bootIDBytes, err := binary.Decode(data[headerBytes:], binary.BigEndian, m.bootIDs)
	if err != nil {
		return m, fmt.Errorf("decode boot IDs: %w", err)
	}
	return m, proto.Unmarshal(data[headerBytes+bootIDBytes:], m.payload)
}
