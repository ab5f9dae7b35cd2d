package legacy

import (
	"encoding/json"
	"maps"
	"strings"
)

// isEmptyMapping reports whether v is present and has no members, though an agent can add some.
func (v Value) isEmptyMapping() bool { return v == "{}" || v == "null" }

// decodeMembers returns nil unless v is a mapping.
func (v Value) decodeMembers() (members map[string]json.RawMessage) {
	if strings.HasPrefix(string(v), "{") {
		_ = json.Unmarshal([]byte(v), &members) // Invalid text has no members.
	}
	return members
}

// encodeMembers returns the absent value for no members, because an agent removes the mappings that it empties.
func encodeMembers(members map[string]json.RawMessage) Value {
	if len(members) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(members) // Decoded JSON always encodes.
	return Value(encoded)
}

// getMember returns the value of key within v, which is the value of parent. A name in a mapping may contain dots.
func (v Value) getMember(parent, key string) Value {
	if parent == key {
		return v
	}
	var member Value
	longestKey, dotted := "", map[string]json.RawMessage{}
	for name, value := range v.decodeMembers() {
		switch child := parent + "." + name; {
		case ContainsKey(child, key) && len(child) > len(longestKey):
			member, longestKey = Value(value).getMember(child, key), child
		case ContainsKey(key, child):
			dotted[child[len(key)+1:]] = value
		}
	}
	if len(dotted) == 0 {
		return member
	}
	maps.Copy(dotted, member.decodeMembers())
	return encodeMembers(dotted)
}

// removeMember returns v, which is the value of parent, without key.
func (v Value) removeMember(parent, key string) Value {
	members := v.decodeMembers()
	if members == nil && !v.isEmptyMapping() {
		return v
	}
	for name, value := range members {
		switch child := parent + "." + name; {
		case ContainsKey(key, child):
			value = nil
		case ContainsKey(child, key):
			value = json.RawMessage(Value(value).removeMember(child, key))
		}
		if members[name] = value; len(value) == 0 {
			delete(members, name)
		}
	}
	return encodeMembers(members)
}

// selectPart returns the normalized part of value that belongs to key: all but the members that have states of
// their own. The parts of a host's keys are disjoint, so a write of one key does not change the state of another.
func (h *HostConfig) selectPart(key string, value Value) Value {
	if strings.HasPrefix(string(value), "{") && !value.isEmptyMapping() {
		for member := range h.Keys {
			if member != key && ContainsKey(key, member) {
				value = value.removeMember(key, member)
			}
		}
	}
	return normalizeValue(string(value))
}

// hasMember reports whether the host's file has a member of key with a state of its own.
func (h *HostConfig) hasMember(key string) bool {
	for member, state := range h.Keys {
		if member != key && ContainsKey(key, member) && state.Held != Value("").computeFingerprint() {
			return true
		}
	}
	return false
}
