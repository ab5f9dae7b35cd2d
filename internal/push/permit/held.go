package permit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// These bound the memory of decodedReports.
const (
	cachedReportCount    = 1024
	maxCachedReportBytes = 32 << 10
)

// decodedReports holds results of DecodeHeldValues by the digest of their entries. The hosts of a service mostly have equal ones,
// and each request arrives twice. The only error is a size below one.
var decodedReports, _ = lru.New[[sha256.Size]byte, *plan.Report](cachedReportCount)

// DecodeHeldValues returns a report with only the fields that follow from the request's values. It needs no lock, and the result is immutable.
func DecodeHeldValues(request *twinv1.PermitRequest) *plan.Report {
	var entries []byte
	for _, entry := range request.GetHeldEntries() {
		entries = append(binary.AppendUvarint(entries, uint64(len(entry))), entry...)
	}
	digest := sha256.Sum256(entries)
	if cached, isCached := decodedReports.Get(digest); isCached {
		return cached
	}
	values, err := request.DecodeHeld()
	report := convertHeldValues(values)
	if report.ParseValues(); err != nil {
		report.Error = fmt.Sprintf("the agent's report cannot be decoded: %v", err)
	}
	if len(entries) <= maxCachedReportBytes {
		decodedReports.Add(digest, report)
	}
	return report
}

func convertHeldValues(values map[string]*twinv1.HeldValue) *plan.Report {
	report := &plan.Report{Values: make(map[revision.Path]string, len(values)), Replaced: map[revision.Path]string{}}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		held := values[key]
		report.Values[revision.Path(key)], report.HasWritten = held.GetValue(), report.HasWritten || held.Written != nil
		if held.Written != nil && held.GetWritten() == held.GetValue() {
			report.Replaced[revision.Path(key)] = held.GetOriginal()
			if writtenAt := time.UnixMilli(held.GetWrittenUnixMs()); held.GetWrittenUnixMs() != 0 && writtenAt.After(report.WrittenAt) {
				report.WrittenAt = writtenAt
			}
		} else if held.Written != nil {
			report.Edited = append(report.Edited, revision.Path(key))
		}
		if held.GetSecret() {
			report.Secrets = append(report.Secrets, revision.Path(key))
		}
	}
	report.FindSource = rollout.NewHeldSourceLookup(values)
	report.Secrets, report.Edited = slices.Clip(report.Secrets), slices.Clip(report.Edited)
	return report
}
