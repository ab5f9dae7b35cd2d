// Package backup writes and restores archives of the ledger and of the chunks of its snapshots.
//
// An archive is a ZIP file. The entry "ledger" is the ledger's state stream, which has its own
// version and checksum, and each entry "chunks/DIGEST" is one chunk.
package backup

import (
	"archive/zip"
	"context"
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
)

// ErrInvalidArchive means that a file is not a complete, intact backup.
var ErrInvalidArchive = errors.New("not an intact backup")

// Summary describes a verified archive.
type Summary struct {
	LedgerBytes uint64 `json:"ledger_bytes"`
	ChunkCount  int    `json:"chunk_count"`
	ChunkBytes  uint64 `json:"chunk_bytes"`
}

// Write streams an archive with every command that was acknowledged before the call. Commands
// continue meanwhile. After an error the output lacks the ZIP directory, so Verify rejects it.
func Write(ctx context.Context, output io.Writer, source *ledger.Ledger, blobs *blobstore.Store) error {
	archive := zip.NewWriter(output)
	createEntry := func(name string) (io.Writer, error) {
		return archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store}) // All entries are already compressed.
	}
	var chunks []string
	err := source.Read(ctx, func(view *ledger.View) error {
		chunks = view.ListChunks()
		entry, err := createEntry(ledgerEntry)
		if err != nil {
			return err
		}
		return view.WriteState(entry)
	})
	if err != nil {
		return fmt.Errorf("back up the ledger: %w", err)
	}
	for _, digest := range chunks {
		data, err := blobs.Get(ctx, digest)
		if err != nil {
			return fmt.Errorf("back up snapshots: %w", err)
		}
		entry, err := createEntry(chunkPrefix + digest)
		if err != nil {
			return err
		}
		if _, err := entry.Write(data); err != nil {
			return err
		}
	}
	return errors.Join(archive.SetComment(formatComment), archive.Close())
}

// Verify checks the version and all checksums of the archive at path.
func Verify(path string) (Summary, error) {
	summary, err := readArchive(path, blobstore.VerifyChunk, ledger.VerifyState)
	if err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrInvalidArchive, err)
	}
	return summary, nil
}

// Restore verifies the archive at path and creates one server's dataDirectory from it. The
// directory must contain no ledger. A failed restore creates no ledger and can be repeated.
func Restore(path, dataDirectory string) (Summary, error) {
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
		return ledger.Restore(dataDirectory, state)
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
