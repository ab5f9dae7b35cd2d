package csvtable

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const maxNameBytes = 253

// ParseName validates the name of a host, service, zone, rack or region, and returns it in Unicode
// normalization form C. An empty field yields an empty name.
func ParseName(column string, field []byte) (string, error) {
	switch {
	case len(field) > maxNameBytes:
		return "", fmt.Errorf("%s %.40q... is longer than %d bytes", column, field, maxNameBytes)
	case !utf8.Valid(field):
		return "", fmt.Errorf("%s %q is not valid UTF-8; save the file as UTF-8", column, field)
	case bytes.ContainsFunc(field, unicode.IsControl):
		return "", fmt.Errorf("%s %q contains a control character", column, field)
	}
	return string(norm.NFC.Bytes(field)), nil
}

// ambiguousComma matches numbers whose comma may be a decimal or a thousands separator.
var ambiguousComma = regexp.MustCompile(`^[+-]?[1-9]\d{0,2},\d{3}$`)

// groupedNumbers match the numbers whose thousands separator, the first group, cannot be a decimal one.
var groupedNumbers = []*regexp.Regexp{
	regexp.MustCompile(`^[1-9]\d{0,2}(,)\d{3}(?:(?:,\d{3})*\.\d+|(?:,\d{3})+)$`),
	regexp.MustCompile(`^[1-9]\d{0,2}(\.)\d{3}(?:(?:\.\d{3})*,\d+|(?:\.\d{3})+)$`),
	regexp.MustCompile(`^[1-9]\d{0,2}(?:([\p{Zs}'])\d{3})+(?:[.,]\d+)?$`),
}

func removeGrouping(text string) string {
	for _, pattern := range groupedNumbers {
		if match := pattern.FindStringSubmatch(text); match != nil {
			return strings.ReplaceAll(text, match[1], "")
		}
	}
	return text
}

// ParseNumber reads a finite decimal number, with a decimal point or comma and any thousands separators. isPercent
// reports a percent sign after it, which the value does not reflect. A number such as 1,000 is rejected as
// ambiguous if both of its readings are at most maximum.
func ParseNumber(column string, field []byte, maximum float64) (value float64, isPercent bool, err error) {
	if value, isPlain := parsePlainDecimal(field); isPlain {
		return value, false, nil
	}
	text, isPercent := strings.CutSuffix(string(field), "%")
	text = strings.TrimSpace(text)
	value, err = strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil {
		value, err = strconv.ParseFloat(strings.Replace(removeGrouping(text), ",", ".", 1), 64)
	}
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return 0, false, fmt.Errorf("%s %.40q is not a finite number", column, field)
	}
	if value >= 1 && value*1000 <= maximum && ambiguousComma.MatchString(text) {
		return 0, false, fmt.Errorf("%s %q is ambiguous; write %v or %v", column, field, value, value*1000)
	}
	return value, isPercent, nil
}

// parsePlainDecimal reads up to 15 digits with an optional point. Numerator and denominator are
// exact, so the quotient is rounded as strconv.ParseFloat rounds.
func parsePlainDecimal(field []byte) (float64, bool) {
	if len(field) == 0 || len(field) > 15 {
		return 0, false
	}
	digits, decimalCount := int64(0), 0
	for index, character := range field {
		switch {
		case '0' <= character && character <= '9':
			digits = digits*10 + int64(character-'0')
		case character == '.' && decimalCount == 0 && index < len(field)-1:
			decimalCount = len(field) - 1 - index
		default:
			return 0, false
		}
	}
	return float64(digits) / math.Pow10(decimalCount), true
}

// IsMissingValue reports whether a field is empty, or spells "no value" as some exporter does.
func IsMissingValue(field []byte) bool {
	switch strings.ToLower(string(field)) {
	case "", "nan", "null", "none", "undefined", "na", "n/a", "#n/a", "-":
		return true
	}
	return false
}
