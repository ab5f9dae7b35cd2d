package storage

import "bytes"

// clusterIDPrefixBytes is the length of the part of a restored ledger's ID that comes from the backup. The rest
// is zero until the replicas have agreed on a random one, which tells two restores of one backup apart.
const clusterIDPrefixBytes = 8

// ClusterIDSuffix is the random part of a restored ledger's ID. It must not be zero.
type ClusterIDSuffix [8]byte

// IsProvisional reports whether the ID is set and still lacks its suffix.
func (id ClusterID) IsProvisional() bool {
	return id != ClusterID{} && ClusterIDSuffix(id[clusterIDPrefixBytes:]) == ClusterIDSuffix{}
}

// ConflictsWith reports whether the IDs cannot belong to one ledger history.
func (id ClusterID) ConflictsWith(other ClusterID) bool {
	if id == (ClusterID{}) || other == (ClusterID{}) {
		return false
	}
	if id.IsProvisional() || other.IsProvisional() {
		return !bytes.Equal(id[:clusterIDPrefixBytes], other[:clusterIDPrefixBytes])
	}
	return id != other
}

// CompleteClusterID gives the store's provisional ID its suffix, atomically with the batch.
func (b *Batch) CompleteClusterID(suffix ClusterIDSuffix) { b.clusterIDSuffix = suffix }

// storeClusterID adds the effect of CompleteClusterID to the writes of batch.
func (s *Store) storeClusterID(batch *Batch) {
	if batch.clusterIDSuffix == (ClusterIDSuffix{}) || !s.metadata.ClusterID.IsProvisional() || batch.err != nil {
		return
	}
	copy(s.metadata.ClusterID[clusterIDPrefixBytes:], batch.clusterIDSuffix[:])
	encoded, err := encodeMetadata(s.metadata, s.compacted)
	batch.Fail(err)
	batch.Fail(batch.writes.Set(metadataKey, encoded, nil))
}
