package telemetry

import (
	"context"

	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

type csvSource struct {
	reader *csvtable.Reader
	block  csvtable.Block
}

func (s *csvSource) claimPart() error { return s.reader.ReadBlock(&s.block) }

func (s *csvSource) visitPart(visit csvtable.RecordVisitor) error { return s.block.VisitRecords(visit) }

func readCSV(ctx context.Context, path string, samples *collector) error {
	reader, err := csvtable.Open(path, TimestampColumnNames...)
	if err != nil {
		return err
	}
	defer reader.Close()
	return parseRecords(ctx, &reader.Header, samples, func(*recordParser) recordSource { return &csvSource{reader: reader} })
}
