// Package witness keeps the ledger positions that an agent or a worker has seen. Servers that all start from
// old disks cannot notice that by themselves, but they lack such a position.
package witness

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/durable"
)

const (
	fileName     = "ledger-positions"
	saveInterval = time.Second
	// maxClusterCount bounds the cluster IDs that are remembered. Each restore of a backup adds one.
	maxClusterCount = 4
)

// Positions holds the last position of each cluster ID. The zero value is empty. It is safe for concurrent use.
type Positions struct {
	mutex sync.Mutex
	// positions is replaced and never modified, so callers may keep it.
	positions []*twinv1.LedgerPosition
	isDirty   bool
}

// Load reads the positions in dataDirectory. An unreadable file only costs one witness, so that is logged.
func Load(dataDirectory string, logger *slog.Logger) *Positions {
	var stored twinv1.LedgerPositions
	encoded, err := os.ReadFile(filepath.Join(dataDirectory, fileName))
	if err == nil {
		err = decodePositions(encoded, &stored)
	}
	if err == nil {
		return &Positions{positions: stored.GetPositions()}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the ledger positions", "directory", dataDirectory, "error", err)
	}
	return &Positions{}
}

// appendChecksum returns the content of the file. A corrupt position would halt the fleet, because no ledger has it.
func appendChecksum(encoded []byte) []byte {
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func decodePositions(content []byte, positions *twinv1.LedgerPositions) error {
	encoded := slices.Clip(content[:max(0, len(content)-crc32.Size)])
	if !bytes.Equal(content, appendChecksum(encoded)) {
		return errors.New("the checksum does not match")
	}
	return proto.Unmarshal(encoded, positions)
}

// List returns the positions for a server to compare. Callers must not modify the slice.
func (p *Positions) List() []*twinv1.LedgerPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.positions
}

// Record takes the position, or nil, of a server that has compared the result of List with its ledger.
func (p *Positions) Record(position *twinv1.LedgerPosition) {
	if position == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	updated := []*twinv1.LedgerPosition{position}
	for _, known := range p.positions {
		if !bytes.Equal(known.GetClusterId(), position.GetClusterId()) {
			updated = append(updated, known)
		} else if known.GetEpoch() == position.GetEpoch() && known.GetIndex() >= position.GetIndex() {
			return
		}
	}
	p.positions, p.isDirty = slices.Clip(updated[:min(len(updated), maxClusterCount)]), true
}

// SaveUntilDone writes changed positions to dataDirectory every saveInterval, and once more when ctx ends.
func (p *Positions) SaveUntilDone(ctx context.Context, dataDirectory string, logger *slog.Logger) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(saveInterval):
		}
		if err := p.saveChanges(filepath.Join(dataDirectory, fileName)); err != nil {
			logger.Warn("cannot save the ledger positions", "directory", dataDirectory, "error", err)
		}
	}
}

func (p *Positions) saveChanges(path string) error {
	p.mutex.Lock()
	stored, isDirty := &twinv1.LedgerPositions{Positions: p.positions}, p.isDirty
	p.isDirty = false
	p.mutex.Unlock()
	if !isDirty {
		return nil
	}
	encoded, err := proto.Marshal(stored)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, appendChecksum(encoded), 0o600)
}
