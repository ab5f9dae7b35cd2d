package snapshot

import "reflect"

// HasEqualFleetFiles reports whether two snapshots have the same fleet.yaml and controllers.
func (s *Snapshot) HasEqualFleetFiles(other *Snapshot) bool {
	return s.Manifest.ConfigChunk == other.Manifest.ConfigChunk && reflect.DeepEqual(s.Config.Controllers, other.Config.Controllers)
}

// HasEqualPushes reports whether the mixes of two fleets say the same of a service.
func (f *Fleet) HasEqualPushes(other *Fleet, service string) bool {
	return reflect.DeepEqual(f.recordedIndex.listPushes(service), other.recordedIndex.listPushes(service)) &&
		reflect.DeepEqual(f.stageIndex.listPushes(service), other.stageIndex.listPushes(service))
}
