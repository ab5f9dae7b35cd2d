package verdict

import "slices"

// ListTruncatedKeys returns the keys that have as many entries as a verdict stores, and so may be unverified for further changed services.
func ListTruncatedKeys(unverified []UnverifiedKey) (keys []string) {
	counts := map[string]int{}
	for _, entry := range unverified {
		if counts[entry.Key]++; counts[entry.Key] == maxUnverifiedServiceCount {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// furtherHarmReason is short, because a change can harm thousands of services.
var furtherHarmReason = formatReason("it is among further services that the change may harm", "that of the other harmed services", "theirs")

// addHarm is addKeys for a service that the change need not edit. Its owner must approve, so a full list still gets its name.
func (l *unverifiedList) addHarm(service string, keys []string, reason string) {
	l.addKeys(service, keys, reason)
	if len(keys) > 0 && !slices.ContainsFunc(*l, func(entry UnverifiedKey) bool { return entry.Service == service }) {
		*l = append(*l, UnverifiedKey{Service: service, Key: keys[0], Reason: furtherHarmReason})
	}
}
