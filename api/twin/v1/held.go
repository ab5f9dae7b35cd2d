// Package twinv1 holds the messages between the nodes of a cluster.
package twinv1

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
)

// SetHeld replaces HeldEntries with values, in the order of their keys. The keys and the values must be valid UTF-8.
func (x *PermitRequest) SetHeld(values map[string]*HeldValue) (err error) {
	const typicalEntryBytes = 64
	buffer, entry := make([]byte, 0, typicalEntryBytes*len(values)), &HeldEntry{}
	x.HeldEntries = make([][]byte, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		entry.Key, entry.Value = key, values[key]
		if buffer, err = (proto.MarshalOptions{}).MarshalAppend(buffer[len(buffer):], entry); err != nil {
			x.HeldEntries = nil
			return err
		}
		x.HeldEntries = append(x.HeldEntries, slices.Clip(buffer))
	}
	return nil
}

// DecodeHeld is the inverse of SetHeld.
func (x *PermitRequest) DecodeHeld() (map[string]*HeldValue, error) {
	values, entry := make(map[string]*HeldValue, len(x.GetHeldEntries())), &HeldEntry{}
	for _, encoded := range x.GetHeldEntries() {
		if err := proto.Unmarshal(encoded, entry); err != nil {
			return nil, err
		}
		if entry.GetValue() == nil {
			entry.Value = &HeldValue{}
		}
		values[entry.GetKey()] = entry.GetValue()
	}
	return values, nil
}

// GetHeld is DecodeHeld with a nil result for invalid entries.
func (x *PermitRequest) GetHeld() map[string]*HeldValue {
	values, _ := x.DecodeHeld()
	return values
}
