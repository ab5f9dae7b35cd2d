package witness

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestLoadDiscardsACorruptFile(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	path := filepath.Join(directory, fileName)
	var positions Positions
	positions.Record(&twinv1.LedgerPosition{ClusterId: []byte("cluster"), Epoch: 7, Index: 4032})
	testsupport.RequireNoError(t, positions.saveChanges(path))
	testsupport.AssertEqual(t, "index", Load(directory, logger).List()[0].GetIndex(), 4032)

	content := testsupport.RequireValue(os.ReadFile(path))
	for offset := range content {
		flipped := append([]byte(nil), content...)
		flipped[offset] ^= 1
		for _, corrupt := range [][]byte{flipped, content[:offset]} {
			testsupport.RequireNoError(t, os.WriteFile(path, corrupt, 0o600))
			if loaded := Load(directory, logger).List(); len(loaded) > 0 {
				t.Errorf("Load returned %v for the corrupt content %x; expected no position", loaded, corrupt)
			}
		}
	}
}
