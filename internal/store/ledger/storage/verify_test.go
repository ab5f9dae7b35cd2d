package storage

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOpenFindsAFlippedBitInTheState(t *testing.T) {
	options := Options{Directory: filepath.Join(t.TempDir(), "ledger"), Logger: slog.New(slog.DiscardHandler)}
	random := rand.NewChaCha8([32]byte{})
	testsupport.RequireNoError(t, Create(options, ClusterID{1}, func(batch *Batch) error {
		value := make([]byte, 1000)
		for index := range 1000 {
			_, _ = random.Read(value)
			batch.Set('v', strconv.Itoa(index), value)
		}
		return nil
	}))
	// Opening flushes the write-ahead log to a table.
	testsupport.RequireNoError(t, testsupport.RequireValue(Open(options)).Close())
	path := testsupport.RequireValue(filepath.Glob(filepath.Join(options.Directory, "*.sst")))[0]
	content := testsupport.RequireValue(os.ReadFile(path))
	content[len(content)/2] ^= 1
	testsupport.RequireNoError(t, os.WriteFile(path, content, 0o600))
	if _, err := Open(options); err == nil || !isCorruption(err) {
		t.Fatalf("error = %v; expected corruption", err)
	}
}
