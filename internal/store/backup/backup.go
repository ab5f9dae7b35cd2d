// Package backup writes and restores archives of the ledger and of the chunks of its snapshots.
//
// An archive is a ZIP file. The entry "ledger" is the ledger's state stream, which has its own
// version and checksum, and each entry "chunks/DIGEST" is one chunk. An empty entry "lost/DIGEST"
// names a referenced chunk that no server had.
package backup

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// formatComment is the ZIP comment; it identifies the layout and its version.
	formatComment = "twin backup 1"
	ledgerEntry   = "ledger"
	chunkPrefix   = "chunks/"
	lostPrefix    = "lost/"
)

// ErrInvalidArchive means that a file is not a complete, intact backup.
var ErrInvalidArchive = errors.New("not an intact backup")

// Summary describes a verified archive.
type Summary struct {
	LedgerBytes uint64 `json:"ledger_bytes"`
	ChunkCount  int    `json:"chunk_count"`
	ChunkBytes  uint64 `json:"chunk_bytes"`
	// LostChunks holds the digests of the referenced chunks that no server had.
	LostChunks []string `json:"lost_chunks,omitempty"`
}

// Verify checks the version and all checksums of the archive at path, and that it has every referenced chunk.
func Verify(path string) (Summary, error) {
	var referenced []string
	isListed := map[string]bool{}
	summary, err := readArchive(path, func(digest string, data []byte) error {
		isListed[digest] = true
		return blobstore.VerifyChunk(digest, data)
	}, func(state io.Reader) (err error) {
		referenced, err = ledger.VerifyState(state)
		return err
	})
	if err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrInvalidArchive, err)
	}
	for _, digest := range summary.LostChunks {
		isListed[digest] = true
	}
	for _, digest := range referenced {
		if !isListed[digest] {
			return Summary{}, fmt.Errorf("%w: it lacks snapshot chunk %s", ErrInvalidArchive, digest)
		}
	}
	return summary, nil
}

// Restore verifies the archive at path and creates one server's dataDirectory from it. The
// directory must contain no ledger. A failed restore creates no ledger and can be repeated.
// operatorSecrets is that of ledger.Restore.
func Restore(path, dataDirectory string, operatorSecrets ...string) (Summary, error) {
	if _, err := Verify(path); err != nil {
		return Summary{}, err
	}
	if err := ledger.CheckNotBootstrapped(dataDirectory); err != nil {
		return Summary{}, err
	}
	blobs, err := blobstore.Open(blobstore.Config{DataDirectory: dataDirectory})
	if err != nil {
		return Summary{}, err
	}
	return readArchive(path, blobs.Put, func(state io.Reader) error {
		if err := blobs.Sync(); err != nil {
			return err
		}
		return ledger.Restore(dataDirectory, state, operatorSecrets...)
	})
}

// readArchive visits all chunks and then the state.
func readArchive(path string, visitChunk func(digest string, data []byte) error, visitState func(io.Reader) error) (summary Summary, err error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return summary, err
	}
	defer archive.Close()
	if archive.Comment != formatComment || len(archive.File) == 0 || archive.File[0].Name != ledgerEntry {
		return summary, fmt.Errorf("archive has format %.40q, expected %q with a first entry %q", archive.Comment, formatComment, ledgerEntry)
	}
	for _, file := range archive.File[1:] {
		if digest, isLost := strings.CutPrefix(file.Name, lostPrefix); isLost {
			summary.LostChunks = append(summary.LostChunks, digest)
			continue
		}
		err := readEntry(file, func(entry io.Reader) error {
			data, err := io.ReadAll(io.LimitReader(entry, blobstore.MaxChunkBytes+1))
			if err != nil {
				return err
			}
			return visitChunk(strings.TrimPrefix(file.Name, chunkPrefix), data)
		})
		if err != nil {
			return summary, err
		}
		summary.ChunkCount++
		summary.ChunkBytes += file.UncompressedSize64
	}
	summary.LedgerBytes = archive.File[0].UncompressedSize64
	return summary, readEntry(archive.File[0], visitState)
}

func readEntry(file *zip.File, read func(io.Reader) error) error {
	entry, err := file.Open()
	if err == nil {
		err = errors.Join(read(entry), entry.Close())
	}
	if err != nil {
		return fmt.Errorf("entry %.100q: %w", file.Name, err)
	}
	return nil
}
