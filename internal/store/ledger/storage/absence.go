package storage

import "crypto/sha256"

// maxAbsentKeyCount bounds an absenceCache to about 20 MiB.
const maxAbsentKeyCount = 1 << 19

// absenceCache holds digests of encoded keys that the state lacks. Looking up such a key in the
// database passes through every level. The cache affects only speed, so replicas may differ in it.
type absenceCache map[[16]byte]struct{}

func computeKeyDigest(key []byte) [16]byte {
	digest := sha256.Sum256(key)
	return [16]byte(digest[:])
}

func (c absenceCache) containsKey(key []byte) (found bool) {
	if len(c) > 0 {
		_, found = c[computeKeyDigest(key)]
	}
	return found
}

func (c absenceCache) removeKey(key []byte) {
	if len(c) > 0 {
		delete(c, computeKeyDigest(key))
	}
}

// AnticipateKeys announces that later commands will look up prefix followed by each of suffixes.
// If no key has that prefix, those lookups are immediate until the key is set. It must precede the batch's writes.
func (b *Batch) AnticipateKeys(table Table, prefix string, suffixes []string) {
	if !b.writes.Empty() {
		return
	}
	for range b.Scan(table, prefix) {
		return
	}
	if len(b.absentKeys)+len(suffixes) > maxAbsentKeyCount {
		clear(b.absentKeys)
	}
	for index := 0; index < len(suffixes) && b.err == nil; index++ {
		b.absentKeys[computeKeyDigest(encodeStateKey(table, prefix+suffixes[index]))] = struct{}{}
	}
}
