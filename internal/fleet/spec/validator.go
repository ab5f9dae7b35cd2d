package spec

import (
	"cmp"
	"fmt"
	"sync"
)

// ChangeValidator validates any number of changes against one fleet, and indexes the fleet's
// services only once. It is safe for concurrent use.
type ChangeValidator struct {
	fleet    *FleetConfig
	services serviceIndex
	// listRepresentatives returns the first service of each distinct combination of settings.
	listRepresentatives func() []string
}

// NewChangeValidator retains its arguments, which the caller must not modify.
func NewChangeValidator(fleet *FleetConfig, serviceNames []string) *ChangeValidator {
	return &ChangeValidator{fleet: fleet, services: newServiceIndex(serviceNames), listRepresentatives: sync.OnceValue(func() (representatives []string) {
		isRepresented := map[string]bool{}
		for _, service := range serviceNames {
			if key := fmt.Sprintf("%q", fleet.Services[service]); !isRepresented[key] {
				isRepresented[key], representatives = true, append(representatives, service)
			}
		}
		return representatives
	})}
}

// Validate checks that the change's services and keys exist in a fleet, and
// that every resulting value is in range.
func (c *Change) Validate(fleet *FleetConfig, serviceNames []string) error {
	return NewChangeValidator(fleet, serviceNames).ValidateChange(c)
}

// ValidateChange is Change.Validate for the validator's fleet.
func (v *ChangeValidator) ValidateChange(c *Change) error {
	source := cmp.Or(c.source, &changeSource{})
	if service, cause := v.services.findUnknownService(c.Services.Names); cause != "" {
		return &InputError{source.file, source.serviceLines[service], cause}
	}
	for _, keyName := range c.ListKeys() {
		if err := v.fleet.CheckKey(keyName); err != nil {
			return Errorf(source.file, source.keyLines[keyName], "%v", err)
		}
		if isPlatformKey(keyName) && !c.Services.IsAll() {
			return Errorf(source.file, source.keyLines[keyName], "%s is fleet-wide, so the change needs `services: all`", keyName)
		}
	}
	services := c.Services.Names
	if c.Services.IsAll() {
		services = v.listRepresentatives()
	}
	for _, service := range services {
		if _, err := v.fleet.Resolve(service, Inferred{}, c.Edit); err != nil {
			return Errorf(source.file, 0, "%v", err)
		}
	}
	return nil
}
