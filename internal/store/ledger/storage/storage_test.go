package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobaltline/twin/test/testsupport"
)

const testTable Table = 't'

func newOptions(disk vfs.FS) Options {
	return Options{Directory: "/ledger", FS: disk, Logger: slog.New(slog.DiscardHandler), RetainedLogBytes: 500}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { testsupport.RequireNoError(t, store.Close()) })
	return store
}

// newStore returns a store whose log ends at lastIndex in term. Entry i adds key i and deletes key i/2.
func newStore(t testing.TB, disk vfs.FS, term, appliedIndex, lastIndex uint64) *Store {
	store := openStore(t, newOptions(disk))
	for index := uint64(1); index <= lastIndex; index++ {
		entry := &raftpb.Entry{Term: &term, Index: &index, Data: make([]byte, 50)}
		testsupport.RequireNoError(t, store.Save(Metadata{Term: term}, []*raftpb.Entry{entry}))
		if index <= appliedIndex {
			testsupport.RequireNoError(t, store.Apply(Position{Term: term, Index: index}, &TableSet{}, func(batch *Batch) error {
				batch.Set(testTable, fmt.Sprint(index), fmt.Append(nil, "value-", index))
				batch.Delete(testTable, fmt.Sprint(index/2))
				return nil
			}))
		}
	}
	testsupport.RequireNoError(t, store.Save(store.Metadata(), nil))
	return store
}

func readAll(reader *Reader) map[string]string {
	content := map[string]string{}
	for key, value := range reader.Scan(testTable, "") {
		content[key] = string(value)
	}
	return content
}

func getContent(t testing.TB, store *Store) (content map[string]string) {
	testsupport.RequireNoError(t, store.Read(func(reader *Reader) error {
		content = readAll(reader)
		return nil
	}))
	return content
}

func getStream(t testing.TB, store *Store) []byte {
	var stream bytes.Buffer
	testsupport.RequireNoError(t, store.WriteState(&stream))
	return stream.Bytes()
}

func transferState(t *testing.T, donor, receiver *Store) {
	staged, err := receiver.StageState(bytes.NewReader(getStream(t, donor)))
	testsupport.RequireNoError(t, err)
	if len(staged.paths) < 2 {
		t.Fatalf("state was staged in %d tables, expected several", len(staged.paths))
	}
	testsupport.RequireNoError(t, receiver.InstallState(staged))
}

func TestInstallStateIsAtomicUnderPowerLoss(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	takeCrashedDisks := func() []*vfs.MemFS {
		mutex.Lock()
		defer mutex.Unlock()
		defer func() { crashedDisks = nil }()
		return crashedDisks
	}
	receiver := newStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		return nil
	})), 1, 20, 30)
	donor := newStore(t, vfs.NewMem(), 1, 200, 200)
	contents := map[Position]map[string]string{receiver.Last(): getContent(t, receiver), donor.Last(): getContent(t, donor)}
	takeCrashedDisks()
	transferState(t, donor, receiver)
	if last := openStore(t, newOptions(disk.CrashClone(vfs.CrashCloneCfg{}))).Last(); last != donor.Last() {
		t.Errorf("last position after InstallState and a power loss = %+v, expected %+v", last, donor.Last())
	}
	disks := takeCrashedDisks()
	t.Logf("%d power loss points", len(disks))
	for point, crashedDisk := range disks {
		store := openStore(t, newOptions(crashedDisk))
		if expected, found := contents[store.Last()]; !found || !maps.Equal(getContent(t, store), expected) {
			t.Fatalf("power loss %d left a mixed state with last position %+v", point, store.Last())
		}
	}
}

func TestInstallStateKeepsOnlyMatchingLogSuffix(t *testing.T) {
	for donorTerm, expected := range map[uint64]Position{1: {Term: 1, Index: 220}, 2: {Term: 2, Index: 200}} {
		receiver := newStore(t, vfs.NewMem(), 1, 20, 220)
		transferState(t, newStore(t, vfs.NewMem(), donorTerm, 200, 210), receiver)
		if receiver.Last() != expected || receiver.Metadata().Term != donorTerm {
			t.Errorf("last position = %+v in term %d, expected %+v", receiver.Last(), receiver.Metadata().Term, expected)
		}
	}
}

func TestInstallStateDoesNotChangeOpenView(t *testing.T) {
	receiver := newStore(t, vfs.NewMem(), 1, 20, 20)
	testsupport.RequireNoError(t, receiver.Read(func(reader *Reader) error {
		before := readAll(reader)
		transferState(t, newStore(t, vfs.NewMem(), 1, 200, 200), receiver)
		if after := readAll(reader); !maps.Equal(before, after) {
			t.Errorf("the view changed from %v to %v", before, after)
		}
		return nil
	}))
}

func TestCompactLogRespectsThresholdAndUnappliedEntries(t *testing.T) {
	store := newStore(t, vfs.NewMem(), 1, 100, 200)
	testsupport.RequireNoError(t, store.CompactLog(1<<20))
	if store.Compacted().Index != 0 {
		t.Errorf("a log below the threshold was compacted to %+v", store.Compacted())
	}
	testsupport.RequireNoError(t, store.CompactLog(0))
	testsupport.RequireNoError(t, store.load())
	// Nine entries of 56 bytes are the shortest suffix with at least 500 bytes.
	if store.Compacted().Index != 91 || store.Last().Index != 200 {
		t.Errorf("log covers (%d, %d], expected (91, 200]", store.Compacted().Index, store.Last().Index)
	}
}

func TestDamagedStreamIsRejected(t *testing.T) {
	stream := getStream(t, newStore(t, vfs.NewMem(), 1, 50, 50))
	testsupport.RequireNoError(t, verifyStream(bytes.NewReader(stream)))
	for offset := range stream {
		flipped := bytes.Clone(stream)
		flipped[offset] ^= 0xff
		if verifyStream(bytes.NewReader(stream[:offset])) == nil || verifyStream(bytes.NewReader(flipped)) == nil {
			t.Errorf("damage at offset %d was not detected", offset)
		}
	}
}

func TestOpenClassifiesUnusableDirectories(t *testing.T) {
	for expected, damage := range map[error]func(*pebble.DB) error{
		ErrCorrupt:            func(db *pebble.DB) error { return db.Delete(encodeLogKey(5), pebble.Sync) },
		ErrUnsupportedVersion: func(db *pebble.DB) error { return db.Set(metadataKey, []byte(`{"version":2}`), pebble.Sync) },
	} {
		disk := vfs.NewCrashableMem()
		testsupport.RequireNoError(t, damage(newStore(t, disk, 1, 10, 10).db))
		options := newOptions(disk.CrashClone(vfs.CrashCloneCfg{}))
		if _, err := Open(options); !errors.Is(err, expected) {
			t.Fatalf("Open error = %v, expected %v", err, expected)
		}
		options.ReplaceCorrupt = true
		if errors.Is(expected, ErrUnsupportedVersion) {
			if _, err := Open(options); !errors.Is(err, expected) {
				t.Errorf("Open error = %v, expected another version to be kept", err)
			}
			continue
		}
		if store := openStore(t, options); store.Last().Index != 0 {
			t.Errorf("the replacement store has last position %+v", store.Last())
		}
		_, err := options.FS.Stat("/ledger.corrupt-1")
		testsupport.RequireNoError(t, err)
	}
}

// FuzzStageState mutates the stream before compression, so that S2's checksums do not hide the parser.
func FuzzStageState(f *testing.F) {
	store := newStore(f, vfs.NewMem(), 1, 5, 5)
	var seed bytes.Buffer
	_, err := seed.ReadFrom(s2.NewReader(bytes.NewReader(getStream(f, store))))
	testsupport.RequireNoError(f, err)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var stream bytes.Buffer
		compressor := newCompressor(&stream)
		_, err := compressor.Write(data)
		testsupport.RequireNoError(t, errors.Join(err, compressor.Close()))
		if _, err := store.StageState(bytes.NewReader(stream.Bytes())); err == nil {
			testsupport.RequireNoError(t, verifyStream(&stream))
		}
	})
}

func verifyStream(input io.Reader) error {
	return VerifyState(input, 0, func([]byte) error { return nil })
}

func TestRecordOfAnySizeIsBackedUpAndTransferred(t *testing.T) {
	donor, receiver := newStore(t, vfs.NewMem(), 1, 20, 20), openStore(t, newOptions(vfs.NewMem()))
	value := bytes.Repeat([]byte("16 bytes of text"), 65<<16)
	testsupport.RequireNoError(t, donor.Save(Metadata{Term: 1}, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(21))}}))
	testsupport.RequireNoError(t, donor.Apply(Position{Term: 1, Index: 21}, &TableSet{}, func(batch *Batch) error {
		batch.Set(testTable, "0", value)
		return nil
	}))
	testsupport.RequireNoError(t, verifyStream(bytes.NewReader(getStream(t, donor))))
	transferState(t, donor, receiver)
	if received := getContent(t, receiver)["0"]; received != string(value) {
		t.Errorf("the received record has %d bytes, expected the %d that were sent", len(received), len(value))
	}
}
