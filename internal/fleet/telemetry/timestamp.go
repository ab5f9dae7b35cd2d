package telemetry

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

// zonelessLayoutCount is the number of leading timeLayouts that have no offset.
const zonelessLayoutCount = 4

var timeLayouts = []string{
	"2006-1-2T15:04:05", "2006-1-2T15:04", "2006-1-2T3:04:05PM", "2006-1-2T3:04PM",
	"2006-1-2T15:04:05Z07:00", "2006-1-2T15:04:05Z0700", "2006-1-2T15:04:05Z07", "2006-1-2T15:04Z07:00",
	"2006-1-2T15:04:05UTC", "2006-1-2T15:04:05GMT", "2006-1-2T15:04:05+0000UTC",
	"2006-1-2T3:04:05PMZ07:00", "2006-1-2T3:04:05PMUTC",
}

// ParseTime reads a time in any form that a telemetry file may use.
func ParseTime(text string) (time.Time, error) {
	unixMilli, _, err := parseTimestamp([]byte(strings.TrimSpace(text)))
	return time.UnixMilli(unixMilli).UTC(), err
}

// parseTimestamp reads RFC 3339 and its common relaxations, or Unix time. A time without an offset is UTC.
func parseTimestamp(field []byte) (unixMilli int64, hasZone bool, err error) {
	var isValid bool
	if len(field) > len(time.DateOnly) && (field[4] == '-' || field[4] == '/') {
		unixMilli, hasZone, isValid = parseCalendarTime(field)
	} else {
		unixMilli, isValid = parseUnixTime(field)
		hasZone = true
	}
	if !isValid {
		reordered, err := moveYearFirst(string(field))
		if err != nil {
			return 0, false, err
		}
		unixMilli, hasZone, isValid = parseCalendarTime([]byte(reordered))
	}
	if !isValid || unixMilli < 0 {
		return 0, false, fmt.Errorf("timestamp %.40q is neither RFC 3339 (year first, such as 2026-01-31T12:00:00Z) nor Unix time since 1970", field)
	}
	return unixMilli, hasZone, nil
}

var (
	yearLastPattern = regexp.MustCompile(`^(.*?\b\d{4}),?( .*)$`)
	yearLastLayouts = []string{"2.1.2006", "2/1/2006", "1/2/2006", "2 Jan 2006", "2-Jan-2006", "Jan 2, 2006"}
)

// moveYearFirst rewrites a time whose date ends with the year, and returns an empty string for any other text.
func moveYearFirst(text string) (reordered string, err error) {
	parts := yearLastPattern.FindStringSubmatch(text)
	if parts == nil {
		return "", nil
	}
	for _, layout := range yearLastLayouts {
		date, err := time.Parse(layout, parts[1])
		if err != nil {
			continue
		}
		reading := date.Format(time.DateOnly) + parts[2]
		if reordered != "" && reordered != reading {
			return "", fmt.Errorf("timestamp %.40q may have the day or the month first; write the year first, such as 2026-01-31T12:00:00Z", text)
		}
		reordered = reading
	}
	return reordered, nil
}

func parseCalendarTime(field []byte) (unixMilli int64, hasZone, isValid bool) {
	var parsed time.Time
	const dateLength = len(time.DateOnly)
	if len(field) > len(time.DateTime) && field[dateLength] == 'T' && parsed.UnmarshalText(field) == nil {
		return parsed.UnixMilli(), true, true
	}
	upper := strings.ToUpper(string(field))
	dateEnd := strings.IndexAny(upper, "T ")
	if dateEnd < 0 {
		return 0, false, false
	}
	clock := strings.Join(strings.Fields(upper[dateEnd:]), "")
	text := strings.ReplaceAll(upper[:dateEnd], "/", "-") + "T" + strings.TrimPrefix(clock, "T")
	for index, layout := range timeLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.UnixMilli(), index >= zonelessLayoutCount, true
		}
	}
	return 0, false, false
}

// parseUnixTime infers the unit from the magnitude, which is unambiguous from 1973 to 5138.
func parseUnixTime(field []byte) (unixMilli int64, isValid bool) {
	const maxSeconds = 1e11
	value, isPercent, err := csvtable.ParseNumber("timestamp", field, 0)
	if err != nil || isPercent || value < 0 {
		return 0, false
	}
	for _, unitsPerSecond := range [...]float64{1, 1e3, 1e6, 1e9} {
		if value < maxSeconds*unitsPerSecond {
			return int64(math.Round(value / unitsPerSecond * 1000)), true
		}
	}
	return 0, false
}
