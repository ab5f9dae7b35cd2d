// Package blobstore stores content-addressed chunks on the servers' disks.
//
// A chunk's name is the hexadecimal SHA-256 of its content, which is verified on every write and
// read. Put stores a chunk on one server; Replicate makes a set of chunks durable on a majority;
// Maintain copies every referenced chunk to this server and removes unreferenced ones.
package blobstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"
)

const (
	// MaxChunkBytes is the size limit of one chunk.
	MaxChunkBytes = 256 << 20
	// DefaultReservedBytes is the default of Config.ReservedBytes.
	DefaultReservedBytes = 1 << 30
	// formatVersion names the directory that contains this layout.
	formatVersion = "v1"
)

var (
	// ErrNotFound means that no reachable server has the chunk.
	ErrNotFound = errors.New("chunk not found")
	// ErrLost is ErrNotFound after every server has answered.
	ErrLost = fmt.Errorf("%w on any server", ErrNotFound)
	// ErrUnreadable accompanies ErrNotFound if this server has a file of the chunk, but cannot read it now.
	ErrUnreadable = errors.New("read error")
	// ErrInvalidChunk means a malformed digest, or content that is too large or has another digest.
	ErrInvalidChunk = errors.New("invalid chunk")
	// ErrDiskFull means that the write would use the disk space that is reserved for the ledger.
	ErrDiskFull = errors.New("not enough disk space for chunks")
	// ErrNoMajority means that fewer than a majority of servers stored the chunks.
	ErrNoMajority = errors.New("chunks are not on a majority of servers")
)

// Config configures one server's store.
type Config struct {
	// DataDirectory is the server's data directory; the store uses its "blobs" subdirectory.
	DataDirectory string
	// Address is this server's element of Peers.
	Address string
	// Peers lists the host:port of all servers.
	Peers []string
	// Client sends HTTPS requests to peers. Its Timeout must be zero.
	Client *http.Client
	// ReservedBytes is the free disk space that chunks leave for the ledger.
	ReservedBytes uint64
	// OnSlowWrite, if set, is called when a write takes over a second. It must not block.
	OnSlowWrite func()
	// IsReadOnly makes Open leave the directories as they are. The caller must not write.
	IsReadOnly bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Store is one server's chunk store. It is safe for concurrent use.
type Store struct {
	chunkDirectory     string
	pinDirectory       string
	temporaryDirectory string
	otherPeers         []string
	client             *http.Client
	reservedBytes      uint64
	logger             *slog.Logger
	// referencedCount is the number of referenced chunks in the last Reconcile.
	referencedCount atomic.Int64
	// pendingBytes is the total size of the writes in progress.
	pendingBytes atomic.Int64
	// collectionMutex is held exclusively while chunks are collected, and shared while a pin is written.
	collectionMutex sync.RWMutex
	// suspensionCount counts the calls of SuspendCollection that have not resumed. collectionMutex guards it.
	suspensionCount int
	// preferredPeer is the index in otherPeers of the peer that served the last download.
	preferredPeer atomic.Int64
	arrivals      arrivalTable
	downloads     singleflight.Group
	// damaged holds the digests whose last read failed. They count as missing.
	damaged sync.Map
	// lost holds the referenced digests whose download ended with ErrLost. Reconcile removes those that are no longer missing.
	lost          sync.Map
	reads, writes stallDetector
}

// Open opens the store, and creates it if necessary. Open the ledger first: its lock keeps a second
// process out of the data directory.
func Open(config Config) (*Store, error) {
	root := filepath.Join(config.DataDirectory, "blobs", formatVersion)
	store := &Store{
		chunkDirectory:     filepath.Join(root, "chunks"),
		pinDirectory:       filepath.Join(root, "pins"),
		temporaryDirectory: filepath.Join(root, "tmp"),
		otherPeers:         slices.DeleteFunc(slices.Clone(config.Peers), func(peer string) bool { return peer == config.Address }),
		client:             config.Client,
		reservedBytes:      cmp.Or(config.ReservedBytes, DefaultReservedBytes),
		logger:             cmp.Or(config.Logger, slog.Default()),
		reads:              stallDetector{checkInterval: slowOperationDelay},
		writes:             stallDetector{checkInterval: slowOperationDelay, onSlow: config.OnSlowWrite},
	}
	if config.IsReadOnly {
		return store, nil
	}
	err := errors.Join(
		os.RemoveAll(store.temporaryDirectory), os.MkdirAll(store.temporaryDirectory, 0o700),
		os.MkdirAll(store.chunkDirectory, 0o700), os.MkdirAll(store.pinDirectory, 0o700),
		syncPath(root), syncPath(filepath.Dir(root)), syncPath(config.DataDirectory),
	)
	if err != nil {
		return nil, fmt.Errorf("open blob store %s: %w", root, err)
	}
	return store, nil
}

// ComputeDigest returns the name of the chunk with content data.
func ComputeDigest(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}

// CheckDigests returns ErrInvalidChunk if a digest is malformed.
func CheckDigests(digests ...string) error {
	for _, digest := range digests {
		if len(digest) != 2*sha256.Size || strings.Trim(digest, "0123456789abcdef") != "" {
			return fmt.Errorf("%w: digest %.80q is not 64 lowercase hexadecimal digits", ErrInvalidChunk, digest)
		}
	}
	return nil
}

func (s *Store) getChunkPath(digest string) string { return filepath.Join(s.chunkDirectory, digest) }

// VerifyChunk returns ErrInvalidChunk if data is too large or does not have the given digest.
func VerifyChunk(digest string, data []byte) error {
	if len(data) > MaxChunkBytes {
		return fmt.Errorf("%w: size exceeds the limit of %d bytes", ErrInvalidChunk, MaxChunkBytes)
	}
	if actual := ComputeDigest(data); actual != digest {
		return fmt.Errorf("%w: content has digest %s, expected %.80q", ErrInvalidChunk, actual, digest)
	}
	return nil
}

// Sync makes the chunks that Put has stored durable on this server.
func (s *Store) Sync() error {
	return s.runWrite(func() error { return syncPath(s.chunkDirectory) })
}

// Put verifies data against digest and stores it on this server or, if its disk is full, stalled or faulty, on a peer.
// The chunk is durable only after Replicate or Sync. The caller must not modify data afterwards.
func (s *Store) Put(digest string, data []byte) error {
	return s.PutContext(context.Background(), digest, data)
}

// PutContext is Put for a ctx that may be from WithReserve.
func (s *Store) PutContext(ctx context.Context, digest string, data []byte) error {
	err := s.putLocal(ctx, digest, data)
	if err != nil && !errors.Is(err, ErrInvalidChunk) && s.putOnPeers(digest, data) {
		s.arrivals.publish(digest, data)
		return nil
	}
	return err
}

type reserveKey struct{}

// WithReserve lets PutContext and Replicate use three quarters of the reserved space, for the few chunks that a rollback needs.
func WithReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveKey{}, true)
}

func mayUseReserve(ctx context.Context) bool { return ctx.Value(reserveKey{}) != nil }

// checkFreeSpace returns ErrDiskFull unless byteCount more bytes leave the reserved space free.
func (s *Store) checkFreeSpace(ctx context.Context, byteCount int64) error {
	reservedBytes := s.reservedBytes
	if mayUseReserve(ctx) {
		reservedBytes /= 4
	}
	usage, err := vfs.Default.GetDiskUsage(s.chunkDirectory)
	if err != nil {
		return fmt.Errorf("get free space of %s: %w", s.chunkDirectory, err)
	}
	if usage.AvailBytes < reservedBytes+uint64(byteCount) {
		return fmt.Errorf("%w: %d bytes are free and %d are reserved for the ledger", ErrDiskFull, usage.AvailBytes, reservedBytes)
	}
	return nil
}

func (s *Store) putLocal(ctx context.Context, digest string, data []byte) error {
	if err := VerifyChunk(digest, data); err != nil {
		return err
	}
	pendingBytes := s.pendingBytes.Add(int64(len(data)))
	defer s.pendingBytes.Add(-int64(len(data)))
	if err := s.checkFreeSpace(ctx, pendingBytes); err != nil {
		return err
	}
	if err := s.runWrite(func() error { return s.writeFile(s.getChunkPath(digest), data) }); err != nil {
		return err
	}
	s.damaged.Delete(digest)
	s.arrivals.publish(digest, data)
	return nil
}

// writeFile replaces path atomically with synced content. The caller syncs the directory.
func (s *Store) writeFile(path string, data []byte) error {
	temporaryPath := filepath.Join(s.temporaryDirectory, rand.Text())
	err := os.WriteFile(temporaryPath, data, 0o600)
	if err == nil {
		err = syncPath(temporaryPath)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = os.Remove(temporaryPath) // Open removes what remains.
	}
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// GetLocal returns a verified chunk from this server's disk, or else ErrNotFound. A file that is corrupt or
// unreadable stays until a verified copy replaces it: the fault may be temporary, and the file the only copy.
func (s *Store) GetLocal(digest string) ([]byte, error) {
	if err := CheckDigests(digest); err != nil {
		return nil, err
	}
	data, err := runOperation(&s.reads, 0, func() ([]byte, error) { return os.ReadFile(s.getChunkPath(digest)) })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s", ErrNotFound, digest)
	case err != nil:
		err = fmt.Errorf("%w: %w: %s: %w", ErrNotFound, ErrUnreadable, digest, err)
	case ComputeDigest(data) != digest:
		err = fmt.Errorf("%w: the file of %s is corrupt", ErrNotFound, digest)
	default:
		s.damaged.Delete(digest)
		return data, nil
	}
	if _, isKnown := s.damaged.LoadOrStore(digest, true); !isKnown {
		s.logger.Error("damaged chunk", "digest", digest, "error", err)
	}
	return nil, err
}

func (s *Store) isDamaged(digest string) bool {
	_, found := s.damaged.Load(digest)
	return found
}

// FindMissing returns the digests that an uploader must Put on this server. It restarts the grace
// period of the others, during which an unreferenced chunk is not collected.
func (s *Store) FindMissing(digests []string) ([]string, error) {
	if err := CheckDigests(digests...); err != nil {
		return nil, err
	}
	return runOperation(&s.writes, 0, func() ([]string, error) {
		missing := []string{}
		now := time.Now()
		for _, digest := range digests {
			if err := os.Chtimes(s.getChunkPath(digest), now, now); err != nil || s.isDamaged(digest) {
				missing = append(missing, digest)
			}
		}
		return missing, nil
	})
}
