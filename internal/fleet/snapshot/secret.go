package snapshot

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kobaltline/twin/api/spec"
)

const zstdMagic = "\x28\xb5\x2f\xfd"

// storedConfig lacks the validating UnmarshalJSON of spec.FleetConfig.
type storedConfig spec.FleetConfig

// storedSettings has the fields of a config chunk, of a push and of a manifest that can hold a key's value.
type storedSettings struct {
	storedConfig
	Push
	PendingChanges []spec.Edit `json:"pending_changes"`
	Mix            StoredMix   `json:"mix"`
}

// FindSecretKey returns a key that is secret in newest and whose value the stored chunk holds, or "".
// Of a chunk that is not JSON, it reads only the first compressed block.
func FindSecretKey(chunk io.Reader, newest *spec.FleetConfig) (string, error) {
	content := bufio.NewReader(chunk)
	isCompressed, err := hasPrefix(content, zstdMagic)
	if err != nil {
		return "", err
	}
	if isCompressed {
		decompressor, err := zstd.NewReader(content, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxChunkBytes))
		if err != nil {
			return "", err
		}
		defer decompressor.Close()
		content = bufio.NewReader(io.LimitReader(decompressor, MaxChunkBytes))
	}
	if isJSON, err := hasPrefix(content, `{"`); !isJSON {
		return "", err
	}
	for decoder := json.NewDecoder(content); ; {
		var stored storedSettings
		var syntaxError *json.SyntaxError
		switch err := decoder.Decode(&stored); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.As(err, &syntaxError):
			return "", nil // Binary content can also start like JSON.
		case err != nil:
			return "", err
		}
		if key := stored.findSecretKey(newest); key != "" {
			return key, nil
		}
	}
}

func hasPrefix(reader *bufio.Reader, prefix string) (bool, error) {
	start, err := reader.Peek(len(prefix))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return string(start) == prefix, err
}

func (s *storedSettings) findSecretKey(newest *spec.FleetConfig) string {
	for _, controllers := range []map[spec.ControllerName]spec.ControllerProcess{s.Controllers, s.Mix.Controllers, s.Mix.AcceptedControllers} {
		for name, redacted := range newest.RedactControllers(controllers) {
			for key, value := range controllers[name].Settings {
				if redacted.Settings[key] != value {
					return key
				}
			}
		}
	}
	declared := *newest
	if s.Controllers != nil {
		declared.Controllers = s.Controllers
	}
	sections := []spec.Settings{s.Defaults, s.ImportedDefaults, s.Set, s.Previous.Set}
	sections = slices.AppendSeq(slices.AppendSeq(sections, maps.Values(s.Services)), maps.Values(s.Imported))
	for _, change := range s.PendingChanges {
		sections = append(sections, change.Set)
	}
	for _, settings := range sections {
		for key, value := range settings {
			if declared.RedactValue(key, value) != value {
				return key
			}
		}
	}
	return ""
}
