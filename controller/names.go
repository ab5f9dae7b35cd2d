package controller

import (
	"fmt"
	"slices"
)

var roleNames = [RoleCount]string{"autoscaler", "repair", "pusher", "node_autoscaler"}

var actionKindNames = [...]string{
	ScaleUp: "scale_up", ScaleDown: "scale_down",
	Restart: "restart", Reimage: "reimage", Replace: "replace",
	Push: "push", Revert: "revert", Rollback: "rollback", Complete: "complete",
	PushMembership: "push_membership",
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames[:], name)
	if index < 0 {
		return 0, fmt.Errorf("unknown controller %q: expected autoscaler, repair, pusher or node_autoscaler", name)
	}
	return Role(index), nil
}

// String returns the role's name, as spelled in fleet.yaml.
func (r Role) String() string {
	if r >= RoleCount {
		return fmt.Sprintf("role(%d)", uint8(r))
	}
	return roleNames[r]
}

// MarshalText encodes the role as its name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText decodes a role from its name.
func (r *Role) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRole(string(text))
	return err
}

// String returns the kind's name, as spelled by the JSON codec.
func (k ActionKind) String() string {
	if k == 0 || int(k) >= len(actionKindNames) {
		return fmt.Sprintf("action(%d)", uint8(k))
	}
	return actionKindNames[k]
}

// MarshalText encodes the kind as its name.
func (k ActionKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText decodes a kind from its name.
func (k *ActionKind) UnmarshalText(text []byte) error {
	index := slices.Index(actionKindNames[:], string(text))
	if index <= 0 {
		return fmt.Errorf("unknown action kind %q", text)
	}
	*k = ActionKind(index)
	return nil
}
