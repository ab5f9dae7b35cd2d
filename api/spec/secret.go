package spec

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// RedactedValue replaces the value of a secret key everywhere but in the ledger and on the key's hosts.
const RedactedValue Value = "(secret)"

// referencePattern matches the random reference with which a server replaces a secret value at submission.
var referencePattern = regexp.MustCompile(`^secret:[0-9a-f]{16,}$`)

// IsSecret reports whether only a key's hosts may see its value. The declaration of the key or of its nearest
// parent decides, and otherwise the name. A key whose value the model reads is never secret.
func (f *FleetConfig) IsSecret(key string) bool {
	if keysByName[key] != nil || len(f.Keys[key].Effects) > 0 {
		return false
	}
	if f.AreKeysUnknown {
		return true
	}
	if isSecret := f.findSecretDeclaration(key); isSecret != nil {
		return *isSecret
	}
	return !f.isQuantitySetting(key) && isSecretName(key)
}

// findSecretDeclaration returns the field `secret` of key or of its nearest parent that has one, or nil.
func (f *FleetConfig) findSecretDeclaration(key string) *bool {
	for _, name := range listKeyAndParents(key) {
		if isSecret := f.Keys[name].Secret; isSecret != nil {
			return isSecret
		}
	}
	return nil
}

// RedactKey returns the name to show for a key. Within a mapping that is declared secret, the names that fleet.yaml does not declare are secret too.
func (f *FleetConfig) RedactKey(key string) string {
	if isSecret := f.findSecretDeclaration(key); isSecret == nil || !*isSecret || !f.IsSecret(key) {
		return key
	}
	names := listKeyAndParents(key)
	if index := slices.IndexFunc(names, f.isDeclared); index > 0 {
		return names[index] + "." + string(RedactedValue)
	}
	return key
}

// RedactUnknownKey is RedactKey for a key that only a host's file has. A secret name of a parent then hides it too, because
// YAML reads a value such as {abc} as a mapping.
func (f *FleetConfig) RedactUnknownKey(key string) string {
	if f.findSecretDeclaration(key) != nil || f.isDeclared(key) || !f.IsSecret(key) {
		return f.RedactKey(key)
	}
	for _, parent := range slices.Backward(listKeyAndParents(key)[1:]) {
		if isSecretName(parent) {
			return parent + "." + string(RedactedValue)
		}
	}
	return key
}

func (f *FleetConfig) isDeclared(key string) bool {
	_, found := f.Keys[key]
	return found
}

// IsDeclaredPublic reports whether key itself has effects or `secret: false`.
func (f *FleetConfig) IsDeclaredPublic(key string) bool {
	declaration := f.Keys[key]
	return len(declaration.Effects) > 0 || declaration.Secret != nil && !*declaration.Secret
}

// IsReadInPublic reports whether key is declared public, and has effects or is a controller's setting. No placeholder can stand for its value.
func (f *FleetConfig) IsReadInPublic(key string) bool {
	return f.IsDeclaredPublic(key) && (len(f.Keys[key].Effects) > 0 || f.IsControllerSetting(key))
}

// isQuantitySetting reports whether a controller declares key with a number, a duration or a boolean as its default.
// Such a key, as autoscaler.token_rate, is no credential, and the controller must get its value in a rehearsal.
func (f *FleetConfig) isQuantitySetting(key string) bool {
	controller, _, _ := strings.Cut(key, ".")
	value, isDeclared := f.Controllers[ControllerName(controller)].Settings[key]
	if !isDeclared {
		return false
	}
	_, numberError := ParseRatio(string(value))
	_, durationError := ParseDuration(string(value))
	return numberError == nil || durationError == nil || value == "true" || value == "false"
}

// IsSecretValue reports whether the value of a key is a secret, or the reference to one.
func (f *FleetConfig) IsSecretValue(key string, value Value) bool {
	return referencePattern.MatchString(string(value)) || f.RedactValue(key, value) == RedactedValue
}

// RedactValue returns the value to show for a key. A list or a text is secret if it holds a value with a secret name, or the form of a credential.
func (f *FleetConfig) RedactValue(key string, value Value) Value {
	if referencePattern.MatchString(string(value)) {
		return value
	}
	if f.IsSecret(key) || strings.ContainsAny(string(value), "[{") && f.hasSecretMember(key, value.Decode()) {
		return RedactedValue
	}
	if keysByName[key] != nil || len(f.Keys[key].Effects) > 0 {
		return value
	}
	if (mayHaveSecretName(string(value)) || hasCredential(string(value))) && f.hasSecretText(key, value.Decode()) {
		return RedactedValue
	}
	return value
}

// textAssignmentPatterns capture the name in NAME=x, --NAME x, "NAME": x, a line NAME: x, and the XML forms <NAME>x and name="NAME".
// They are separate because their matches can overlap.
var textAssignmentPatterns = []*regexp.Regexp{
	regexp.MustCompile(`([\w.-]+)[ \t]*=`), regexp.MustCompile(`(?:^|\s)--?([\w.-]+) +[^\s-]`),
	regexp.MustCompile(`"([\w.-]+)"\s*:`), regexp.MustCompile(`(?m)^[ \t-]*([\w.-]+):\s`),
	regexp.MustCompile(`<(?:\w+:)?([\w.-]+)(?:\s[^<>]*)?>\s*(?:[^<\s]|<!\[CDATA\[)`), regexp.MustCompile(`\b(?i:name|key)\s*=\s*["']([\w.:-]+)["']`),
	regexp.MustCompile(`<(?:name|key|param-name)>\s*([\w.-]+)\s*<`),
}

// tokenNumberPattern matches the assignment of a small number to a name that continues after "token". It captures the name and the number.
var tokenNumberPattern = regexp.MustCompile(`(?i)([\w.-]*token[\w.-]+)"?[ \t]*[=: ][ \t]*(\d{1,7})(?:,?\s|,"|}|$)`)

var (
	tokenWordPattern = regexp.MustCompile(`(?i)token`)
	// nameWordPattern matches each word of a name in any case style.
	nameWordPattern = regexp.MustCompile(`[A-Z]?[a-z]+|[A-Z]+`)
	credentialWords = strings.Fields("pin code otp id key pass value")
	quantityWords   = strings.Fields("tokens tokenizer max min num count rate age len ms sec secs seconds millis minutes ttl tokenttl timeout expiry expires expiration " +
		"lifetime validity duration interval period window delay skew limit budget quota size length bytes capacity burst threshold " +
		"entries bucket port workers threads")
)

// isQuantityName reports whether name has the word of a count, a size, a duration or a port, and none of a credential.
func isQuantityName(name string) bool {
	words := nameWordPattern.FindAllString(name, -1)
	hasWordOf := func(list []string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(list, strings.ToLower(word)) })
	}
	return hasWordOf(quantityWords) && !hasWordOf(credentialWords)
}

// removeQuantityTokens removes the word "token" from the names of quantities, as in --max-tokens=1024 or token_ttl: 300.
// Under any other name, a number as long as a PIN is a credential.
func removeQuantityTokens(text string) string {
	const minPINLength = 4
	return tokenNumberPattern.ReplaceAllStringFunc(text, func(assignment string) string {
		match := tokenNumberPattern.FindStringSubmatch(assignment)
		if len(match[2]) >= minPINLength && !isQuantityName(match[1]) {
			return assignment
		}
		word := tokenWordPattern.FindStringIndex(assignment)
		return assignment[:word[0]] + assignment[word[1]:]
	})
}

// hasSecretText examines the assignments and the credentials within strings. It reads the strings of a list as one command line.
func (f *FleetConfig) hasSecretText(key string, decoded any) bool {
	switch decoded := decoded.(type) {
	case string:
		if isSecret := f.findSecretDeclaration(key); (isSecret == nil || *isSecret) && hasCredential(decoded) {
			return true
		}
		decoded = removeQuantityTokens(decoded)
		for _, pattern := range textAssignmentPatterns {
			for _, match := range pattern.FindAllStringSubmatch(decoded, -1) {
				if f.IsSecret(key + "." + strings.TrimLeft(match[1], "-")) {
					return true
				}
			}
		}
	case []any:
		previous := ""
		return slices.ContainsFunc(decoded, func(item any) bool {
			flag := previous
			previous, _ = item.(string)
			return f.hasSecretText(key, item) || strings.HasPrefix(flag, "-") && f.hasSecretText(key, flag+" "+string(EncodeValue(item)))
		})
	case map[string]any:
		for name, member := range decoded {
			if f.hasSecretText(key+"."+name, member) {
				return true
			}
		}
	}
	return false
}

// assignmentPattern matches a list item such as DB_PASSWORD=x or --db-password=x, and captures its name.
var assignmentPattern = regexp.MustCompile(`^-*([\w.-]+)=`)

// hasSecretMember examines the names of members, of items such as {name: NAME, value: x}, and of items such as NAME=x.
func (f *FleetConfig) hasSecretMember(key string, decoded any) bool {
	switch decoded := decoded.(type) {
	case []any:
		return slices.ContainsFunc(decoded, func(item any) bool {
			name := findItemName(item)
			return name != "" && f.IsSecret(key+"."+name) || f.hasSecretMember(key, item)
		})
	case map[string]any:
		for name, member := range decoded {
			if f.IsSecret(key+"."+name) || f.hasSecretMember(key+"."+name, member) {
				return true
			}
		}
	}
	return false
}

// findItemName returns the name to which a list item assigns a value, or an empty string.
func findItemName(item any) string {
	switch item := item.(type) {
	case string:
		if match := assignmentPattern.FindStringSubmatch(item); match != nil {
			return match[1]
		}
	case map[string]any:
		for _, members := range [][2]string{{"name", "value"}, {"Name", "Value"}, {"key", "value"}, {"Key", "Value"}} {
			if name, isString := item[members[0]].(string); isString && item[members[1]] != nil {
				return name
			}
		}
	}
	return ""
}

// RedactEdit returns a copy of the edit without secret values.
func (f *FleetConfig) RedactEdit(edit Edit) Edit {
	edit.Set = maps.Clone(edit.Set)
	for key, value := range edit.Set {
		edit.Set[key] = f.RedactValue(key, value)
	}
	return edit
}

// RedactControllers returns a copy of controllers without the secret defaults of their settings. An empty string is kept.
func (f *FleetConfig) RedactControllers(controllers map[ControllerName]ControllerProcess) map[ControllerName]ControllerProcess {
	declared, redacted := *f, maps.Clone(controllers)
	declared.Controllers = controllers
	for name, process := range controllers {
		process.Settings = maps.Clone(process.Settings)
		for key, value := range process.Settings {
			if value != NewStringValue("") {
				process.Settings[key] = declared.RedactValue(key, value)
			}
		}
		redacted[name] = process
	}
	return redacted
}

// RedactChange returns a copy of the change without secret values. It has the same digest and the same
// effect on the model. After a round trip through JSON, WithDigest restores the digest.
func (f *FleetConfig) RedactChange(change *Change) *Change {
	redacted := f.RemovePreviousSecrets(change).MapEdits(f.UpgradeControllers(change).RedactEdit)
	redacted.Controllers = f.RedactControllers(change.Controllers)
	redacted.Order, _ = f.SplitOrder(change)
	return redacted.WithDigest(change.Digest())
}

// RemovePreviousSecrets returns a copy of the change without the secret values of Previous.
func (f *FleetConfig) RemovePreviousSecrets(change *Change) *Change {
	result := *change
	result.Previous = maps.Clone(change.Previous)
	for service, settings := range change.Previous {
		result.Previous[service] = maps.Clone(settings)
		maps.DeleteFunc(result.Previous[service], f.IsSecretValue)
	}
	maps.DeleteFunc(result.Previous, func(_ string, settings Settings) bool { return len(settings) == 0 })
	return &result
}

// RedactSettings returns a copy of the configuration without secret values.
func (f *FleetConfig) RedactSettings() FleetConfig {
	redactServices := func(services map[string]Settings) map[string]Settings {
		services = maps.Clone(services)
		for name, settings := range services {
			services[name] = f.RedactEdit(Edit{Set: settings}).Set
		}
		return services
	}
	redacted := *f
	redacted.Defaults = f.RedactEdit(Edit{Set: f.Defaults}).Set
	redacted.ImportedDefaults = f.RedactEdit(Edit{Set: f.ImportedDefaults}).Set
	redacted.Services, redacted.Imported = redactServices(f.Services), redactServices(f.Imported)
	redacted.Controllers = f.RedactControllers(f.Controllers)
	return redacted
}
