// Package plantedbug builds deliberately broken ledgers, to show that fault tests detect them.
//
// A bug is a source replacement that exists only in an overlay for "go build -overlay" or
// "go test -overlay". The production sources contain no switch for it.
package plantedbug

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Names of the bugs.
const (
	// AcknowledgeEarly answers commands without a request ID, such as saving a verdict or creating a
	// token, from the local state and before a majority holds them.
	AcknowledgeEarly = "acknowledge-early"
	// SkipRecoveryBarrier starts Raft on whatever the disk holds.
	SkipRecoveryBarrier = "skip-recovery-barrier"
	// IgnoreBootIDs keeps the votes and acknowledgements of a replica that has restarted since.
	IgnoreBootIDs = "ignore-boot-ids"
	// SingleReply passes the barrier on the reply of one peer.
	SingleReply = "single-reply"
	// SkipReadIndex answers linearizable reads from the local state.
	SkipReadIndex = "skip-read-index"
)

// Replacement changes a source file. Original must occur in it exactly once.
type Replacement struct{ File, Original, Replacement string }

var bugs = map[string][]Replacement{
	AcknowledgeEarly: {{"requests.go", "\treturn q.lastProposal\n", `
		_ = r.store.Apply(storage.Position{}, &storage.TableSet{}, func(batch *storage.Batch) error {
			if result, err := r.apply(batch, command); err == nil && !bytes.Contains(command, []byte("request_id")) {
				r.environment.completeProposal(q.lastProposal, result)
			}
			return fmt.Errorf("discard the batch")
		})
		return q.lastProposal
`}, {"requests.go", `"encoding/binary"`, `"bytes"; "encoding/binary"`}},
	SkipRecoveryBarrier: {{"barrier.go", "\tif err := r.resetBarrier(); err != nil {\n\t\treturn err\n\t}\n\treturn r.evaluateBarrier()\n", "\treturn r.restartRaft()\n"}},
	IgnoreBootIDs: {
		{"replica.go", "if err := r.mergeBootIDs(m.bootIDs); err != nil {", "if err := error(nil); err != nil {"},
		{"replica.go", "if !slices.Equal(m.bootIDs, r.store.Metadata().BootIDs) {", "if false {"},
	},
	SingleReply: {{"barrier.go", "replyCount == len(r.peers)-1", "replyCount >= min(1, len(r.peers)-1)"}},
	SkipReadIndex: {{"requests.go", "r.raft.ReadIndex(q.encodeTag(q.lastRead))",
		"q.confirmedReads = append(q.confirmedReads, confirmedRead{sequence: q.lastRead})"}},
}

// ListNames returns the sorted names of all bugs.
func ListNames() []string { return slices.Sorted(maps.Keys(bugs)) }

// WriteOverlay writes the sources of the named bug to outputDirectory, and returns the path to pass
// to the -overlay flag. moduleDirectory contains go.mod.
func WriteOverlay(moduleDirectory, outputDirectory, name string) (string, error) {
	if bugs[name] == nil {
		return "", fmt.Errorf("unknown planted bug %q: expected one of %q", name, ListNames())
	}
	return WriteReplacements(filepath.Join(moduleDirectory, "internal", "store", "ledger", "replication"), outputDirectory, name, bugs[name])
}

// WriteReplacements is WriteOverlay for any edits, whose files are relative to sourceDirectory.
func WriteReplacements(sourceDirectory, outputDirectory, name string, edits []Replacement) (string, error) {
	sourceDirectory, err := filepath.Abs(sourceDirectory)
	if err != nil {
		return "", err
	}
	if outputDirectory, err = filepath.Abs(outputDirectory); err != nil {
		return "", err
	}
	overlay := map[string]string{}
	for _, edit := range edits {
		sourcePath := filepath.Join(sourceDirectory, edit.File)
		source, err := os.ReadFile(cmp.Or(overlay[sourcePath], sourcePath))
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.Original); count != 1 {
			return "", fmt.Errorf("planted bug %s: %s contains %q %d times, expected once", name, sourcePath, edit.Original, count)
		}
		overlay[sourcePath] = filepath.Join(outputDirectory, name+"-"+strings.ReplaceAll(edit.File, "/", "-"))
		if err := os.WriteFile(overlay[sourcePath], []byte(strings.Replace(string(source), edit.Original, edit.Replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlayPath := filepath.Join(outputDirectory, name+".json")
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	return overlayPath, errors.Join(err, os.WriteFile(overlayPath, encoded, 0o600))
}
