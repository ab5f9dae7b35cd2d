package csvtable

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"github.com/kobaltline/twin/api/spec"
)

const (
	maxHeaderLine = 30
	delimiters    = ",;\t|"
)

// Header is the row of column names.
type Header struct {
	Path    string
	Line    int
	Columns []string // as written, without surrounding spaces

	delimiter byte
}

var columnNameReplacer = strings.NewReplacer(" ", "", "_", "", "-", "", "(", "", ")", "", "[", "", "]", "", "%", "percent")

// normalizeColumnName folds letter case and punctuation: "CPU (%)" equals "cpu_percent".
func normalizeColumnName(name string) string {
	return columnNameReplacer.Replace(strings.ToLower(name))
}

func (r *Reader) readHeader(keyColumns []string) error {
	var block Block
	var firstRow string
	for line := 1; line <= maxHeaderLine; line++ {
		if len(block.data) == 0 {
			if err := r.ReadBlock(&block); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
		}
		var row []byte
		row, block.data, _ = bytes.Cut(block.data, []byte{'\n'})
		if r.Header.parseRow(row, keyColumns) {
			r.Header.Line, r.nextLine = line, line+1
			r.pending = slices.Concat(block.data, r.pending)
			return nil
		}
		if firstRow == "" {
			firstRow = string(bytes.TrimSpace(row))
		}
	}
	if firstRow == "" {
		return spec.Errorf(r.Header.Path, 1, "the file is empty; expected a header row with a %q column", keyColumns[0])
	}
	return spec.Errorf(r.Header.Path, 1, "no header row has a %q column beside other columns; the first row is %.80q",
		keyColumns[0], firstRow)
}

// parseRow reports whether row is a header under some delimiter, and if so adopts it.
func (h *Header) parseRow(row []byte, keyColumns []string) bool {
	for _, delimiter := range []byte(delimiters) {
		columns, err := newQuotedReader(row, delimiter).Read()
		if err != nil {
			continue
		}
		namedCount := 0
		for i := range columns {
			columns[i] = strings.TrimSpace(columns[i])
			if columns[i] != "" {
				namedCount++
			}
		}
		h.Columns, h.delimiter = columns, delimiter
		if namedCount > 1 && len(h.findMatches(keyColumns)) > 0 {
			return true
		}
	}
	return false
}

// findMatches returns the indexes of the columns that match the first of names that any column matches.
func (h *Header) findMatches(names []string) []int {
	var indexes []int
	for _, name := range names {
		name = normalizeColumnName(name)
		for index, column := range h.Columns {
			if normalizeColumnName(column) == name {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > 0 {
			break
		}
	}
	return indexes
}

// Column describes a column for BindColumns.
type Column struct {
	Index    *int     // receives the column's index, or -1 if it is absent
	Names    []string // the documented name, then aliases in order of preference
	Required bool
}

// BindColumns finds each column in the header. It rejects a missing required column, a repeated
// column, and a misspelling or a percentage of an absent column, which would otherwise be ignored silently.
func (h *Header) BindColumns(columns ...Column) error {
	for _, column := range columns {
		matches := h.findMatches(column.Names)
		if len(matches) > 1 {
			return h.Errorf("column %q appears %d times", h.Columns[matches[0]], len(matches))
		}
		if len(matches) == 1 {
			*column.Index = matches[0]
			continue
		}
		*column.Index = -1
		name := column.Names[0]
		percentName := normalizeColumnName(name + "%")
		isBound := slices.ContainsFunc(columns, func(other Column) bool { return normalizeColumnName(other.Names[0]) == percentName })
		if matches := h.findMatches([]string{percentName}); len(matches) > 0 && !isBound {
			return h.Errorf("unknown column %q; name it %q, and write its values as fractions", h.Columns[matches[0]], name)
		}
		if column.Required {
			return h.Errorf("required column %q is missing; the header is %.200q", name, strings.Join(h.Columns, ","))
		}
		if index := slices.IndexFunc(h.Columns, func(actual string) bool { return isMisspelling(actual, name) }); index >= 0 {
			return h.Errorf("unknown column %q; did you mean %q?", h.Columns[index], name)
		}
	}
	return nil
}

// isMisspelling allows two edits, and only for names long enough that another word is unlikely to be so close.
func isMisspelling(actual, name string) bool {
	const minNameLength, maxEdits = 8, 2
	return len(name) >= minNameLength && len(actual) <= len(name)+maxEdits &&
		levenshtein.ComputeDistance(normalizeColumnName(actual), normalizeColumnName(name)) <= maxEdits
}

// Errorf returns an input error at the header's line.
func (h *Header) Errorf(format string, arguments ...any) error {
	return spec.Errorf(h.Path, h.Line, format, arguments...)
}

// isRepeatedIn reports whether record is the header again, as in concatenated exports.
func (h *Header) isRepeatedIn(record Record) bool {
	return slices.EqualFunc(record, h.Columns, func(field []byte, column string) bool {
		return string(bytes.TrimPrefix(field, []byte("\ufeff"))) == column
	})
}
