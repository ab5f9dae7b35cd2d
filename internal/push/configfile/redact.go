package configfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

// parserErrorPattern matches the start of a YAML or JSON library's message, up to the first character that can begin a quotation.
var parserErrorPattern = regexp.MustCompile(`^(?:hujson: )?(?:line \d+(?:, column \d+)?: )?(?:parsing [a-z ]+: )?[A-Za-z0-9 -]*`)

// parserErrorEndPattern matches the fixed texts that follow a quotation.
var parserErrorEndPattern = regexp.MustCompile(` (?:value contains itself|already defined at line \d+)$`)

// redactError returns a library's error without the content that it quotes. The file can hold secrets,
// and its errors reach logs and every viewer.
func redactError(err error) error {
	if err == nil {
		return nil
	}
	text := err.Error()
	if cause, isLoadError := errors.AsType[*yaml.LoadError](err); isLoadError {
		if text = cause.Message; cause.Mark.Line > 0 {
			text = fmt.Sprintf("line %d: %s", cause.Mark.Line, text)
		}
	}
	message := parserErrorPattern.FindString(text)
	if message != text {
		message = strings.TrimSpace(message) + " (content omitted)" + parserErrorEndPattern.FindString(text)
	}
	return errors.New(strings.TrimPrefix(message, "hujson: "))
}
