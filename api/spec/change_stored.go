package spec

import "encoding/json"

// earlierKeyPrefix makes an opaque key of a built-in name.
const earlierKeyPrefix = "earlier_release."

// UnmarshalStored is UnmarshalJSON for a change that an earlier release may have accepted. An application key whose name
// is now built in, and whose value does not suit that key, gets earlierKeyPrefix. The result describes no values for hosts.
func (c *Change) UnmarshalStored(data []byte) error {
	err := c.UnmarshalJSON(data)
	if err == nil || c.UnmarshalJSON(renameUnreadableKeys(data, "")) == nil {
		return nil
	}
	return err
}

// renameUnreadableKeys takes a part of a change's JSON form, and the name of the field that holds it.
func renameUnreadableKeys(data json.RawMessage, field string) json.RawMessage {
	var items []json.RawMessage
	var members map[string]json.RawMessage
	switch {
	case field == "edits" && json.Unmarshal(data, &items) == nil:
		for index, item := range items {
			items[index] = renameUnreadableKeys(item, "")
		}
		data, _ = json.Marshal(items) // Decoded JSON always encodes.
		return data
	case json.Unmarshal(data, &members) != nil:
		return data
	}
	renamed := map[string]json.RawMessage{}
	for name, member := range members {
		switch field {
		case "":
			member = renameUnreadableKeys(member, name)
		case "previous":
			member = renameUnreadableKeys(member, "set")
		case "set", "multiply":
			probe, _ := json.Marshal(map[string]any{"services": GroupAll, field: map[string]json.RawMessage{name: member}})
			if IsBuiltInKey(normalizeKeyName(name)) && new(Change).UnmarshalJSON(probe) != nil {
				name = earlierKeyPrefix + name
			}
		}
		renamed[name] = member
	}
	data, _ = json.Marshal(renamed)
	return data
}
