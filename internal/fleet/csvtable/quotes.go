package csvtable

import (
	"bytes"
	"iter"
	"strings"
)

// isSeparator reports whether a character ends a field. Above the header, any delimiter may.
func (h *Header) isSeparator(character byte) bool {
	if h.Line == 0 && strings.IndexByte(delimiters, character) >= 0 {
		return true
	}
	return character == h.delimiter || character == '\n' || character == '\r'
}

// listQuotedFields yields the offsets of the opening and the closing quote of each quoted field in data, which
// starts with a record. A field that is not closed ends at len(data). A quote opens a field only at its start,
// so the one in 19" is text.
func (h *Header) listQuotedFields(data []byte) iter.Seq2[int, int] {
	return func(yield func(opening, closing int) bool) {
		for offset := findQuote(data, 0); offset < len(data); offset = findQuote(data, offset+1) {
			start := offset
			for start > 0 && h.delimiter != '\t' && (data[start-1] == ' ' || data[start-1] == '\t' && h.Line != 0) {
				start--
			}
			if start > 0 && !h.isSeparator(data[start-1]) {
				continue
			}
			opening := offset
			offset = findQuote(data, offset+1)
			for offset+1 < len(data) && data[offset+1] == '"' {
				offset = findQuote(data, offset+2)
			}
			if !yield(opening, offset) {
				return
			}
		}
	}
}

// findQuote returns the offset of the first quote at or after start, or len(data).
func findQuote(data []byte, start int) int {
	index := bytes.IndexByte(data[min(start, len(data)):], '"')
	if index < 0 {
		return len(data)
	}
	return start + index
}

// findLastRecordEnd returns the offset after the last line end that is outside quoted fields, or 0.
func (h *Header) findLastRecordEnd(data []byte) (end int) {
	unquotedStart := 0
	searchUnquoted := func(unquotedEnd int) {
		if index := bytes.LastIndexByte(data[unquotedStart:unquotedEnd], '\n'); index >= 0 {
			end = unquotedStart + index + 1
		}
	}
	for opening, closing := range h.listQuotedFields(data) {
		searchUnquoted(opening)
		unquotedStart = closing
	}
	searchUnquoted(len(data))
	return end
}

// findMalformedField returns the offset of the first quoted field that is not closed at its end.
func (h *Header) findMalformedField(data []byte) (offset int, found bool) {
	for opening, closing := range h.listQuotedFields(data) {
		if closing == len(data) || closing+1 < len(data) && !h.isSeparator(data[closing+1]) {
			return opening, true
		}
	}
	return 0, false
}
