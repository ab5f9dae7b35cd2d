package verdict

// ListTruncatedKeys returns the keys that have as many entries as a verdict stores, and so may be unverified for further services.
func ListTruncatedKeys(unverified []UnverifiedKey) (keys []string) {
	counts := map[string]int{}
	for _, entry := range unverified {
		if counts[entry.Key]++; counts[entry.Key] == maxUnverifiedServiceCount {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}
