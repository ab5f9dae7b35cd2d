package spec

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// ChangeValidator validates any number of changes against one fleet, and indexes the fleet's
// services only once. It is safe for concurrent use.
type ChangeValidator struct {
	// ListZones returns the zones in which services have hosts. If it is nil, zones are not checked.
	ListZones func(services ServiceSet) []string
	// ListPushedEdits returns the edits that all hosts of a service in a zone already have. It is nil if none has any.
	ListPushedEdits func(service, zone string) []Edit

	fleet    *FleetConfig
	services serviceIndex
	// listRepresentatives returns the first service of each distinct combination of settings.
	listRepresentatives func() []string
	// bases caches a *ServiceBase by service name.
	bases sync.Map
}

// NewChangeValidator retains its arguments, which the caller must not modify.
func NewChangeValidator(fleet *FleetConfig, serviceNames []string) *ChangeValidator {
	return &ChangeValidator{fleet: fleet, services: newServiceIndex(serviceNames), listRepresentatives: sync.OnceValue(func() (representatives []string) {
		isRepresented := map[string]bool{}
		for _, service := range serviceNames {
			if key := fmt.Sprintf("%q %q", fleet.Imported[service], fleet.Services[service]); !isRepresented[key] {
				isRepresented[key], representatives = true, append(representatives, service)
			}
		}
		return representatives
	})}
}

// ValidateChange checks that the change's services and keys exist in the fleet, and that every resulting value is in range.
func (v *ChangeValidator) ValidateChange(c *Change) error {
	source := cmp.Or(c.source, &changeSource{})
	if err := c.checkEdits(); err != nil {
		return err
	}
	workloadChanges := c.ListWorkloadChanges()
	recordedNames := slices.DeleteFunc(c.listNamedServices(), func(service string) bool { // No recording shows a new workload.
		return workloadChanges[service] != "" && !slices.ContainsFunc(c.GetEdit(service, "").ListKeys(), func(key string) bool { return key != WorkloadChangeKey && key != WorkloadSecretKey })
	})
	if service, cause := v.services.findUnknownService(recordedNames); cause != "" {
		return &InputError{source.file, source.serviceLines[service], cause}
	}
	for _, keyName := range c.ListKeys() {
		if err := v.fleet.CheckKey(keyName); err != nil {
			return Errorf(source.file, source.keyLines[keyName], "%v", err)
		}
	}
	if err := cmp.Or(v.checkZones(c), c.checkEncodedSize()); err != nil {
		return Errorf(source.file, 0, "%v", err)
	}
	services := c.Services.Names
	if c.Services.IsAll() {
		services = v.listRepresentatives()
		if v.ListPushedEdits != nil || slices.ContainsFunc(c.Edits, func(edit ScopedEdit) bool { return !edit.Services.IsAll() }) {
			services = v.services.names
		}
	}
	for _, service := range services {
		for _, zone := range append(c.ListZones(service), "") {
			var pushed []Edit
			if v.ListPushedEdits != nil {
				pushed = v.ListPushedEdits(service, zone)
			}
			if _, err := v.fleet.ResolveFrom(v.getBase(service), service, Inferred{}, append(pushed, c.GetEdit(service, zone))...); err != nil {
				return Errorf(source.file, 0, "%v", err)
			}
		}
	}
	return nil
}

// getBase returns nil for a service with invalid settings, which ResolveFrom then reports.
func (v *ChangeValidator) getBase(service string) *ServiceBase {
	if cached, isCached := v.bases.Load(service); isCached {
		return cached.(*ServiceBase)
	}
	base, _ := v.fleet.ResolveBase(service, Inferred{})
	v.bases.Store(service, base)
	return base
}

// checkZones refuses a zone in which an edit has no host, because nothing would be rehearsed there.
func (v *ChangeValidator) checkZones(c *Change) error {
	if v.ListZones == nil || !c.HasZones() {
		return nil
	}
	for _, edit := range c.listExplicitEdits() {
		if len(edit.Zones) == 0 {
			continue
		}
		known := v.ListZones(edit.Services)
		for _, zone := range edit.Zones {
			if !slices.Contains(known, zone) {
				return fmt.Errorf("the edit's services have no host in zone %q (their zones: %.300s)", zone, strings.Join(known, ", "))
			}
		}
	}
	return nil
}

// checkEncodedSize ensures that the stored change can be read again: aliases make a file smaller than its encoding.
func (c *Change) checkEncodedSize() error {
	const maxBytes, maxCount = maxDocumentBytes / 8, maxRequestValueCount / 2
	encoded, err := json.Marshal(c)
	if err == nil && (len(encoded) > maxBytes || estimateValueCount(encoded) > maxCount) {
		return fmt.Errorf("as JSON, the change exceeds the limit of %d MiB or %d values", maxBytes>>20, maxCount)
	}
	return err
}

// listNamedServices returns every service name in the change.
func (c *Change) listNamedServices() []string {
	names := slices.Clone(c.Services.Names)
	for _, edit := range c.Edits {
		names = append(names, edit.Services.Names...)
	}
	names = append(names, slices.Sorted(maps.Keys(c.ServiceEnvelopes))...)
	for _, acceptance := range c.Accept {
		if acceptance.Service != "" {
			names = append(names, acceptance.Service)
		}
	}
	return names
}
