package spec

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// Ratio is a fixed-point number in millionths.
type Ratio int64

// One is the Ratio 1.0.
const One Ratio = 1_000_000

// maxMagnitude bounds parsed numbers so that millionths are exact in a float64.
const maxMagnitude = 1e9

// ambiguousNumberPattern matches the numbers that strconv.ParseFloat accepts and YAML readers disagree on.
var ambiguousNumberPattern = regexp.MustCompile(`^[-+]?0\d+$|[_xX]`)

// ParseRatio reads a decimal number such as 0.25 or a percentage such as 25%.
func ParseRatio(text string) (Ratio, error) {
	digits, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	if err != nil || math.IsNaN(number) || math.Abs(number) > maxMagnitude {
		return 0, fmt.Errorf("%q is not a number such as 0.25 or 25%% (at most 1e9)", text)
	}
	if ambiguousNumberPattern.MatchString(strings.TrimSpace(text)) {
		return 0, fmt.Errorf("%s is not in plain decimal form; remove any leading zero, prefix or underscore", text)
	}
	if isPercent {
		number /= 100
	}
	return Ratio(math.Round(number * float64(One))), nil
}

// Float64 converts the ratio for display. The model never calls it.
func (r Ratio) Float64() float64 { return float64(r) / float64(One) }

func (r Ratio) String() string { return strconv.FormatFloat(r.Float64(), 'f', -1, 64) }

// MarshalJSON encodes the ratio as a decimal number.
func (r Ratio) MarshalJSON() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalJSON decodes a decimal number.
func (r *Ratio) UnmarshalJSON(data []byte) (err error) {
	*r, err = ParseRatio(string(data))
	return err
}

// Duration is a length of time in milliseconds.
type Duration int64

// Common durations.
const (
	Millisecond Duration = 1
	Second               = 1000 * Millisecond
	Minute               = 60 * Second
	Hour                 = 60 * Minute
)

// ParseDuration reads Go duration syntax, ignoring letter case and spaces.
func ParseDuration(text string) (Duration, error) {
	parsed, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration with a unit, such as 500ms, 40s, 5m or 1h30m", text)
	}
	if parsed%time.Millisecond != 0 {
		return 0, fmt.Errorf("%q is not a whole number of milliseconds", text)
	}
	return Duration(parsed.Milliseconds()), nil
}

// ParseLongDuration is ParseDuration, but also reads the days, weeks and years of PromQL, as in 1d12h. It is not for
// the values of config keys, which hosts read.
func ParseLongDuration(text string) (Duration, error) {
	if parsed, err := model.ParseDuration(text); err == nil {
		return Duration(time.Duration(parsed).Milliseconds()), nil
	}
	return ParseDuration(text)
}

// Standard converts to a time.Duration.
func (d Duration) Standard() time.Duration { return time.Duration(d) * time.Millisecond }

// String returns Go duration syntax without trailing zero units.
func (d Duration) String() string {
	text := d.Standard().String()
	if d != 0 && d%Minute == 0 {
		text = strings.TrimSuffix(text, "0s")
	}
	if d != 0 && d%Hour == 0 {
		text = strings.TrimSuffix(text, "0m")
	}
	return text
}

// MarshalText encodes the duration in Go syntax.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText decodes Go duration syntax.
func (d *Duration) UnmarshalText(data []byte) (err error) {
	*d, err = ParseDuration(string(data))
	return err
}

func parseInteger(text string) (int, error) {
	number, err := ParseRatio(text)
	if err != nil || number%One != 0 || strings.Contains(text, "%") {
		return 0, fmt.Errorf("%q is not a whole number (at most 1e9) in plain decimal form", text)
	}
	return int(number / One), nil
}

func parseBoolean(text string) (bool, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "true", "yes", "on":
		return true, nil
	case "false", "no", "off":
		return false, nil
	}
	return false, fmt.Errorf("%q is not true or false", text)
}

// newChoiceParser returns a case-insensitive parser for an enumeration.
func newChoiceParser[T ~string](choices ...T) func(string) (T, error) {
	return func(text string) (T, error) {
		for _, choice := range choices {
			if normalizeName(text) == string(choice) {
				return choice, nil
			}
		}
		names := convertToStrings(choices)
		return "", fmt.Errorf("%q is not one of %s%s", text, strings.Join(names, ", "), SuggestName(text, names))
	}
}

// newRangeParser adds an inclusive range check to parse.
func newRangeParser[T ~int | ~int64](parse func(string) (T, error), minimum, maximum T) func(string) (T, error) {
	return func(text string) (T, error) {
		value, err := parse(text)
		if err == nil && (value < minimum || value > maximum) {
			err = fmt.Errorf("%s is outside the range %v to %v", text, minimum, maximum)
		}
		return value, err
	}
}

// normalizeName folds the letter case and hyphens of a field name or choice.
func normalizeName(name string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), "-", "_")
}

func convertToStrings[T ~string](values []T) []string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = string(value)
	}
	return texts
}
