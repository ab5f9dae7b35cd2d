package snapshot

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/csvtable"
)

// absentService is the index of a service that the fleet does not have, such as a retired one.
const absentService = -1

// serviceColumn resolves the service names of a CSV file.
type serviceColumn struct {
	names         []string
	indexesByName map[string]int
}

func newServiceColumn(fleet *Fleet) *serviceColumn {
	column := &serviceColumn{names: fleet.ServiceNames(), indexesByName: map[string]int{}}
	for index, name := range column.names {
		column.indexesByName[name] = index
	}
	return column
}

// parseService returns the index of a service, or absentService. A misspelled name is an error.
func (c *serviceColumn) parseService(column string, field []byte) (int, error) {
	if index, found := c.indexesByName[string(field)]; found {
		return index, nil
	}
	name, err := csvtable.ParseName(column, field)
	if err != nil {
		return 0, err
	}
	if index, found := c.indexesByName[name]; found {
		return index, nil
	}
	intended, isMisspelled := spec.FindIntendedName(name, c.names)
	switch {
	case name == "":
		return 0, fmt.Errorf("%s is empty", column)
	case isMisspelled:
		return 0, fmt.Errorf("%s %q is not a service in %s; did you mean %q?", column, name, HostsFileName, intended)
	case len(c.indexesByName) > 2*len(c.names)+100:
		return 0, fmt.Errorf("%s %q is not a service in %s, and neither are most others in this file", column, name, HostsFileName)
	}
	c.indexesByName[name] = absentService
	return absentService, nil
}

// listAbsent returns the sorted names for which parseService returned absentService.
func (c *serviceColumn) listAbsent() []string {
	names := slices.Sorted(maps.Keys(c.indexesByName))
	return slices.DeleteFunc(names, func(name string) bool { return c.indexesByName[name] != absentService })
}
