package controller

import (
	"encoding/json"
	"fmt"
)

// CustomSettings holds the settings that a controller declares in fleet.yaml, as a JSON object of
// strings. Their names lack the controller's prefix. It is empty if the controller declares none.
type CustomSettings string

// Lookup returns the value of a declared setting, as it was written.
func (c CustomSettings) Lookup(name string) (string, error) {
	var values map[string]string
	err := json.Unmarshal([]byte(c), &values)
	value, isDeclared := values[name]
	if err != nil || !isDeclared {
		return "", fmt.Errorf("setting %q is not declared under the controller's `settings` in fleet.yaml", name)
	}
	return value, nil
}

// MarshalJSON returns the object.
func (c CustomSettings) MarshalJSON() ([]byte, error) {
	if c == "" {
		return []byte("{}"), nil
	}
	return []byte(c), nil
}

// UnmarshalJSON stores the object.
func (c *CustomSettings) UnmarshalJSON(data []byte) error {
	*c = CustomSettings(data)
	return nil
}
