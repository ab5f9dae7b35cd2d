package spec

import (
	"maps"
	"slices"
)

// Schema is a JSON Schema. It describes the canonical spelling of a document, for
// editors; the parsers also accept other letter cases and nested key names.
type Schema map[string]any

var (
	nameSchema         = Schema{"type": "string", "minLength": 1}
	countSchema        = Schema{"type": "integer", "minimum": 0}
	booleanSchema      = Schema{"type": "boolean"}
	ratioSchema        = Schema{"type": []string{"number", "string"}, "minimum": 0, "pattern": `^[0-9.]+ ?%?$`}
	durationSchema     = Schema{"type": "string", "pattern": `^([0-9.]+(ms|s|m|h))+$`}
	longDurationSchema = Schema{"type": "string", "pattern": `^([0-9.]+(ms|s|m|h|d|w|y))+$`}
)

// BuildSchemas returns the schema of each YAML file by document name.
func BuildSchemas() map[string]Schema {
	scenarios := newListSchema(newObjectSchema(Schema{
		"name": nameSchema, "description": Schema{"type": "string"}, "vary": booleanSchema,
		"change": newEnumSchema(ModeDeployed, ModeStaged, ModeReverted), "faults": newListSchema(newFaultSchema()),
	}, "name"))
	schemas := map[string]Schema{
		"change":    newChangeSchema(),
		"scenarios": newObjectSchema(Schema{"scenarios": scenarios}, "scenarios"),
		"policy": newObjectSchema(Schema{
			"max_stage_hosts": countSchema, "max_service_percent": ratioSchema, "max_active_hosts": countSchema, "max_error_rate": ratioSchema,
			"max_snapshot_age": longDurationSchema, "scenarios": scenarios, "min_bake": longDurationSchema, "envelope": envelopeSchema,
			"signals": newObjectSchema(Schema{
				"prometheus": nameSchema, "error_rate": nameSchema, "requests_per_second": nameSchema, "host_label": nameSchema,
				"desired_hosts": nameSchema, "exempt_services": newListSchema(nameSchema),
			}, "prometheus"),
		}),
		"fleet": newFleetSchema(),
	}
	maps.Copy(schemas["policy"]["properties"].(Schema), newAccessSchemas())
	for name, schema := range schemas {
		schema["$schema"], schema["title"] = "http://json-schema.org/draft-07/schema#", "twin "+name
		schema["definitions"] = Schema{"settings": newSettingsSchema()}
	}
	return schemas
}

var (
	settingsReference = Schema{"$ref": "#/definitions/settings"}
	envelopeSchema    = newObjectSchema(Schema{cpuCostKey: ratioSchema, startupTimeKey: ratioSchema})
)

func newChangeSchema() Schema {
	names := newListSchema(nameSchema)
	edit := Schema{
		"services": newServiceSetSchema(GroupAll), "zones": names,
		"set": settingsReference, "multiply": newMapSchema(ratioSchema), "unset": names,
	}
	properties := Schema{
		"name": nameSchema, "author": nameSchema, "pull_request": nameSchema, "from_file": booleanSchema, "edits": newListSchema(newObjectSchema(edit, "services")),
		"controllers": newControllersSchema(), "envelope": envelopeSchema, "previous": newMapSchema(settingsReference),
		"service_envelopes": newMapSchema(envelopeSchema), "fitted": newListSchema(newEnumSchema(fittedNames...)),
		"order": newMapSchema(newListSchema(Schema{"type": "string"})),
		"accept": newListSchema(newObjectSchema(Schema{
			"service": nameSchema, "check": newEnumSchema(acceptableChecks...), "up_to": ratioSchema, "scenarios": names,
		}, "check", "up_to")),
		"rollout": newListSchema(newObjectSchema(Schema{"budget": ratioSchema, "bake": durationSchema}, "budget")),
	}
	maps.Copy(properties, edit)
	schema := newObjectSchema(properties)
	schema["anyOf"] = []Schema{{"required": []string{"services"}}, {"required": []string{"edits"}}}
	return schema
}

func newControllersSchema() Schema {
	process := newObjectSchema(Schema{
		"executable": nameSchema, "args": Schema{"type": "array"}, "codec": newEnumSchema("protobuf", "json"), "digest": nameSchema,
		"polling": Schema{"type": "boolean"}, "inputs": newListSchema(newEnumSchema(controllerInputs...)),
		"resolution": newMapSchema(Schema{"type": []string{"number", "string"}}), "settings": Schema{"type": "object"},
	}, "executable")
	return newObjectSchema(Schema{string(Autoscaler): process, string(Repair): process, string(Pusher): process, string(NodeAutoscaler): process})
}

func newSettingsSchema() Schema {
	schemasByType := map[string]Schema{"number": ratioSchema, "integer": countSchema, "duration": durationSchema, "boolean": booleanSchema}
	properties := Schema{}
	for _, key := range builtInKeys {
		schema := Schema{"description": key.Description}
		maps.Copy(schema, schemasByType[key.Type])
		if key.Default == "auto" {
			schema["type"], schema["pattern"] = []string{key.Type, "string"}, "^auto$"
		}
		if key.Choices != nil {
			schema["enum"] = key.Choices
		}
		if key.Default != "" {
			schema["default"] = Value(key.Default)
		}
		properties[key.Name] = schema
	}
	settings := newMapSchema(Schema{"type": []string{"string", "number", "boolean", "array", "object"}})
	settings["properties"] = properties
	return settings
}

func newFaultSchema() Schema {
	names, ranks := newListSchema(nameSchema), newListSchema(countSchema)
	return newObjectSchema(Schema{
		"kind": newEnumSchema(ListFaultKinds()...), "at": durationSchema, "duration": durationSchema,
		"services": newServiceSetSchema(GroupAll, GroupChanged, GroupCallersOfChanged, GroupCalleesOfChanged),
		"service_rank": newObjectSchema(Schema{"by": newEnumSchema(rankMetrics...), "from": countSchema, "count": countSchema,
			"max_fraction": ratioSchema}, "by"),
		"regions": names, "zones": names, "racks": names, "hosts": names,
		"max_services": countSchema, "min_service_hosts": countSchema, "cohort": countSchema,
		"region_ranks": ranks, "zone_ranks": ranks, "rack_ranks": ranks, "fraction": ratioSchema,
		"set": settingsReference, "multiply": newMapSchema(ratioSchema), "factor": ratioSchema, "latency": durationSchema, "rate": ratioSchema,
		"delay": durationSchema, "controller": newEnumSchema(ControllerNames...),
	}, "kind")
}

func newFleetSchema() Schema {
	rate := newObjectSchema(Schema{"rate": ratioSchema})
	return newObjectSchema(Schema{
		"defaults": settingsReference, "services": newMapSchema(settingsReference),
		"keys": newMapSchema(newObjectSchema(Schema{
			"inert": booleanSchema, "secret": booleanSchema, "effects": newMapSchema(Schema{"type": "string"}),
		})),
		"overrides": newListSchema(newObjectSchema(Schema{
			"services": newListSchema(nameSchema), "zones": newListSchema(nameSchema), "set": settingsReference, "unset": newListSchema(nameSchema),
		}, "services")),
		"controllers": newControllersSchema(), "imported": newMapSchema(settingsReference), "imported_defaults": settingsReference,
		"checks": newObjectSchema(Schema{
			"failed_requests": newObjectSchema(Schema{"factor": ratioSchema, "fraction": ratioSchema}),
			"error_spike":     rate, "recovery": rate,
			"churn":       newObjectSchema(Schema{"factor": ratioSchema, "per_host": ratioSchema, "count": countSchema}),
			"oscillation": newObjectSchema(Schema{"factor": ratioSchema, "count": countSchema}),
			"cost":        newObjectSchema(Schema{"factor": ratioSchema, "hosts": countSchema}),
		}),
	})
}

func newObjectSchema(properties Schema, required ...string) Schema {
	schema := Schema{"type": "object", "properties": properties, "additionalProperties": false}
	if len(required) > 0 {
		schema["required"] = required
	}
	return schema
}

func newServiceSetSchema(groups ...ServiceGroup) Schema {
	return Schema{"anyOf": []Schema{newEnumSchema(groups...), newListSchema(nameSchema)}}
}

func newMapSchema(values Schema) Schema {
	return Schema{"type": "object", "additionalProperties": values}
}

func newListSchema(items Schema) Schema { return Schema{"type": "array", "items": items} }

func newEnumSchema[T ~string](choices ...T) Schema { return Schema{"enum": slices.Clone(choices)} }
