package spec

// IsBuiltInKey reports whether name is a key of ListKeys.
func IsBuiltInKey(name string) bool { return keysByName[name] != nil }

// IsPlatformKey reports whether name is a setting of the whole fleet, and not of a service.
func IsPlatformKey(name string) bool { return isPlatformKey(name) }
