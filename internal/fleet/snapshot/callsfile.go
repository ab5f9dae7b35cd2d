package snapshot

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

// maxShareSum admits shares that exceed 1 only because each was rounded, such as six times 0.167.
const maxShareSum = spec.One + spec.One/200

// callParser accumulates the rows of calls.csv.
type callParser struct {
	caller, callee, share, kind, callerFraction int // column indexes

	fleet       *Fleet
	services    *serviceColumn
	calls       []Call
	linesByEdge map[Call]int // keyed by caller, callee and kind
	shareSums   []spec.Ratio // by callee
}

func readCallsFile(path string, fleet *Fleet) (calls []Call, absentServices []string, err error) {
	reader, err := csvtable.Open(path, "caller", "callee")
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	parser := &callParser{
		fleet: fleet, services: newServiceColumn(fleet), linesByEdge: map[Call]int{}, shareSums: make([]spec.Ratio, len(fleet.Services)),
	}
	err = reader.Header.BindColumns(
		csvtable.Column{Index: &parser.caller, Names: []string{"caller"}, Required: true},
		csvtable.Column{Index: &parser.callee, Names: []string{"callee"}, Required: true},
		csvtable.Column{Index: &parser.share, Names: []string{"share"}, Required: true},
		csvtable.Column{Index: &parser.kind, Names: []string{"kind"}, Required: true},
		csvtable.Column{Index: &parser.callerFraction, Names: []string{"caller_fraction"}},
	)
	if err != nil {
		return nil, nil, err
	}
	if err := reader.VisitRecords(parser.addRow); err != nil {
		return nil, nil, err
	}
	for i, call := range parser.calls {
		if sum := parser.shareSums[call.Callee]; sum > spec.One && call.Kind != CallBoot {
			parser.calls[i].Share = call.Share * spec.One / sum
		}
	}
	slices.SortFunc(parser.calls, CompareCalls)
	return parser.calls, parser.services.listAbsent(), nil
}

func (p *callParser) addRow(line int, record csvtable.Record) error {
	call, err := p.parseRow(record)
	if err != nil || call.Caller == absentService || call.Callee == absentService {
		return err
	}
	callerName, calleeName := p.fleet.Services[call.Caller].Name, p.fleet.Services[call.Callee].Name
	edge := Call{Caller: call.Caller, Callee: call.Callee, Kind: call.Kind}
	if firstLine, isDuplicate := p.linesByEdge[edge]; isDuplicate {
		return fmt.Errorf("duplicate %v call from %q to %q; the first is on line %d", call.Kind, callerName, calleeName, firstLine)
	}
	if len(p.calls) == MaxCallCount {
		return fmt.Errorf("the fleet has more than %d calls", MaxCallCount)
	}
	if call.Kind != CallBoot {
		p.shareSums[call.Callee] += call.Share
		if p.shareSums[call.Callee] > maxShareSum {
			return fmt.Errorf("the shares of calls to %q sum to %v with this row; the maximum is 1", calleeName, p.shareSums[call.Callee])
		}
	}
	p.linesByEdge[edge], p.calls = line, append(p.calls, call)
	return nil
}

func (p *callParser) parseRow(record csvtable.Record) (call Call, err error) {
	if call.Caller, err = p.services.parseService("caller", record.GetField(p.caller)); err != nil {
		return call, err
	}
	if call.Callee, err = p.services.parseService("callee", record.GetField(p.callee)); err != nil {
		return call, err
	}
	if call.Share, err = parseRatio("share", record.GetField(p.share), spec.One); err != nil {
		return call, err
	}
	if call.Kind, err = ParseCallKind(string(record.GetField(p.kind))); err != nil {
		return call, err
	}
	call.CallerFraction = spec.One
	if field := record.GetField(p.callerFraction); len(field) > 0 {
		call.CallerFraction, err = parseRatio("caller_fraction", field, spec.One)
	}
	return call, err
}

// ParseCallKind reads hard, soft, boot or async in any letter case.
func ParseCallKind(text string) (CallKind, error) {
	index := slices.Index(callKindNames, strings.ToLower(text))
	if index < 0 {
		return 0, fmt.Errorf("kind %.40q is not one of %s", text, strings.Join(callKindNames, ", "))
	}
	return CallKind(index), nil
}
