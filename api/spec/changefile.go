package spec

import (
	"cmp"
	"fmt"
	"maps"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Limits on one change.
const (
	maxEditCount = 10_000
	maxKeyCount  = 1000
	maxZoneCount = 100
	// maxExpandedBytes bounds the edits written out for each named service and zone, and so the work of Digest.
	maxExpandedBytes = 64 << 20
	// maxOrderBytes bounds Change.Order, which the rollout's record and each of its permits hold.
	maxOrderBytes = 256 << 10
)

// changeSource locates a parsed change's keys and services for error messages.
type changeSource struct {
	file                   string
	line                   int
	keyLines, serviceLines map[string]int
}

// LoadChange reads a change file.
func LoadChange(path string) (Change, error) { return loadDocument(path, ParseChange) }

// ParseChange parses a change in YAML or JSON. Errors name file.
func ParseChange(file string, data []byte) (Change, error) {
	change, err := parseDocument(file, data, (*decoder).readChange)
	if err != nil {
		return change, err
	}
	for name, process := range change.Controllers {
		if process.IsStock() {
			return change, Errorf(file, 0, "controllers.%s needs the path of an executable", name)
		}
	}
	return change, change.checkEdits()
}

// UnmarshalJSON decodes a change as ParseChange does, but also one that twin derives, such as an inert
// push. Validate refuses those.
func (c *Change) UnmarshalJSON(data []byte) (err error) {
	*c, err = parseJSONDocument(data, (*decoder).readChange)
	c.source = nil
	return err
}

// ParseDerivedChange decodes the JSON of a change that twin has derived, such as a reference config of the whole fleet.
// It has the limits of fleet.yaml instead of those of a change file.
func ParseDerivedChange(data []byte) (Change, error) {
	change, err := parseWithLimit("", data, maxValueCount, func(d *decoder, node *yaml.Node) Change { return d.readChangeFields(node, maxValueCount) })
	change.source = nil
	return change, err
}

func (d *decoder) readChange(node *yaml.Node) Change {
	change := d.readChangeFields(node, maxEditCount)
	var zones []string
	expandedBytes, namedServiceCount := 0, len(sortUnique(change.listNamedServices()))
	for _, edit := range change.Edits {
		const bytesPerKey = 32
		size := bytesPerKey * (len(edit.ListKeys()) + 1)
		for _, value := range edit.Set {
			size += len(value)
		}
		zones = append(zones, edit.Zones...)
		expandedBytes += size * cmp.Or(len(edit.Services.Names), namedServiceCount+1)
	}
	keyCount, zoneCount := len(change.ListKeys()), len(sortUnique(zones))
	if keyCount > maxKeyCount || zoneCount > maxZoneCount {
		d.failf(node, "the change has %d keys and %d zones; the limits are %d and %d", keyCount, zoneCount, maxKeyCount, maxZoneCount)
	}
	if len(change.Edits) > 1 && expandedBytes*(zoneCount+1) > maxExpandedBytes {
		d.failf(node, "written out for each service and zone, the change exceeds the limit of %d MiB", maxExpandedBytes>>20)
	}
	return change
}

func (d *decoder) readChangeFields(node *yaml.Node, editLimit int) Change {
	source := &changeSource{file: d.file, line: node.Line, keyLines: map[string]int{}, serviceLines: map[string]int{}}
	change := Change{source: source}
	var shortForm ScopedEdit
	editFields := d.bindEdit(&shortForm, source)
	readers := fields{
		"name": bindScalar(d, &change.Name, parseName),
		"edits": func(name string, node *yaml.Node) {
			change.Edits = readList(d, name, node, editLimit, func(item *yaml.Node) (edit ScopedEdit) {
				d.readFields("an edit", item, d.bindEdit(&edit, source), "services")
				return edit
			})
		},
		"controllers": func(name string, node *yaml.Node) { change.Controllers = d.readControllerMapping(name, node, true) },
		"envelope":    d.bindEnvelope(&change.Envelope),
		"service_envelopes": func(name string, node *yaml.Node) {
			change.ServiceEnvelopes = d.readServiceEnvelopes(name, node, source)
		},
		"returns": func(name string, node *yaml.Node) { change.Returns = d.readReturns(name, node) },
		"fitted":  bindList(d, &change.Fitted, newChoiceParser(fittedNames...)),
		"accept": func(name string, node *yaml.Node) {
			change.Accept = readList(d, name, node, maxAcceptanceCount, d.readAcceptance)
		},
		"rollout": func(name string, node *yaml.Node) {
			change.Rollout = readList(d, name, node, maxStageCount, d.readStage)
		},
		"order":        func(name string, node *yaml.Node) { change.Order = d.readOrder(name, node) },
		"author":       bindScalar(d, &change.Author, parseName),
		"pull_request": bindScalar(d, &change.PullRequest, parseHTTPURL),
		"from_file":    bindScalar(d, &change.IsFromFile, parseBoolean),
		"previous":     func(name string, node *yaml.Node) { change.Previous = d.readPreviousValues(name, node) },
	}
	maps.Copy(readers, editFields)
	present := d.readFields("the change", node, readers)
	change.Fitted = sortUnique(change.Fitted)
	d.checkServiceEnvelopes(&change, node)
	if len(change.Edits) == 0 {
		if !present["services"] {
			d.failf(node, "the change needs the field \"services\" or \"edits\"")
		}
		change.Services = shortForm.Services
		if !shortForm.IsEmpty() || len(shortForm.Zones) > 0 {
			change.Edits = []ScopedEdit{{Zones: shortForm.Zones, Edit: shortForm.Edit}}
		}
		return change
	}
	isUpgrade := len(change.Controllers) > 0
	if !shortForm.IsEmpty() || present["zones"] || present["services"] && (!isUpgrade || !shortForm.Services.IsAll()) {
		d.failf(node, "a change with `edits` has services, zones, set, multiply and unset only inside them")
	}
	change.Services = ServiceSet{Group: GroupAll}
	if !isUpgrade {
		change.Services = mergeServiceSets(change.Edits)
	}
	return change
}

func (d *decoder) readOrder(name string, node *yaml.Node) map[string][]string {
	order, byteCount := map[string][]string{}, 0
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		if key.Value != "" && key.Value[0] != '/' {
			d.failf(key, "%.80q in %s is not a JSON pointer, such as /db/pool, or \"\" for the top level", key.Value, name)
		}
		var names []string
		bindList(d, &names, func(text string) (string, error) { return text, nil })(name, value)
		order[key.Value], byteCount = names, byteCount+len(key.Value)+len(strings.Join(names, ", "))
	})
	if byteCount > maxOrderBytes {
		d.failf(node, "%s has %d bytes; the limit is %d", name, byteCount, maxOrderBytes)
	}
	return order
}

func (d *decoder) readPreviousValues(name string, node *yaml.Node) map[string]Settings {
	previous := map[string]Settings{}
	d.visitMapping(name, node, func(key, value *yaml.Node) {
		service := readScalar(d, name, key, parseFleetName)
		previous[service] = d.readSettings(service, value, func(string, *yaml.Node) {})
	})
	return previous
}

func mergeServiceSets(edits []ScopedEdit) (union ServiceSet) {
	for _, edit := range edits {
		if edit.Services.IsAll() {
			return edit.Services
		}
		union.Names = append(union.Names, edit.Services.Names...)
	}
	return union.normalize()
}

func (d *decoder) bindEdit(edit *ScopedEdit, source *changeSource) fields {
	recordKey := func(keyName string, value *yaml.Node) { source.keyLines[keyName] = value.Line }
	return fields{
		"services": func(name string, node *yaml.Node) {
			edit.Services = d.readServiceSet(name, node, GroupAll)
			for _, item := range listItems(node) {
				source.serviceLines[item.Value] = item.Line
			}
		},
		"zones": func(name string, node *yaml.Node) {
			bindList(d, &edit.Zones, parseFleetName)(name, node)
			edit.Zones = sortUnique(edit.Zones)
		},
		"set":      func(name string, node *yaml.Node) { edit.Set = d.readSettings(name, node, recordKey) },
		"multiply": func(name string, node *yaml.Node) { edit.Multiply = d.readFactors(name, node, recordKey) },
		"unset": func(name string, node *yaml.Node) {
			edit.Unset = sortUnique(readList(d, name, node, maxValueCount, func(item *yaml.Node) string {
				keyName := normalizeKeyName(readScalar(d, name, item, parseName))
				recordKey(keyName, item)
				return keyName
			}))
		},
	}
}

func (d *decoder) readFactors(name string, node *yaml.Node, inspect func(string, *yaml.Node)) map[string]Ratio {
	factors := map[string]Ratio{}
	d.visitKeys(name, node, func(keyName string, value *yaml.Node) {
		if key := keysByName[keyName]; key != nil && key.multiply == nil {
			d.failf(value, "%s is a %s and cannot be multiplied", keyName, key.Type)
		}
		factors[keyName] = readScalar(d, keyName, value, newRangeParser(parseFactor, 0, 1000*One))
		inspect(keyName, value)
	})
	return factors
}

// parseFactor refuses a sign, with which 80% could mean a factor of 0.8 or of 1.8.
func parseFactor(text string) (Ratio, error) {
	factor, err := ParseRatio(text)
	if err == nil && strings.ContainsAny(strings.TrimSpace(text)[:1], "+-") {
		return 0, fmt.Errorf("%s has a sign; write the factor itself, such as 1.2 for 20%% more or 0.8 for 20%% less", text)
	}
	return factor, err
}
