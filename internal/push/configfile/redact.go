package configfile

import (
	"errors"
	"regexp"
	"strings"
)

// parserErrorPattern matches the start of a YAML or JSON library's message, up to the first character that can begin a quotation.
var parserErrorPattern = regexp.MustCompile(`^(?:yaml: |json: |unmarshal errors:\s+)*(?:line \d+: )?[A-Za-z0-9 -]*`)

// parserErrorEndPattern matches the fixed texts that follow a quotation.
var parserErrorEndPattern = regexp.MustCompile(` (?:value contains itself|already defined at line \d+)$`)

// redactError returns a library's error without the content that it quotes. The file can hold secrets,
// and its errors reach logs and every viewer.
func redactError(err error) error {
	if err == nil {
		return nil
	}
	message := parserErrorPattern.FindString(err.Error())
	if message != err.Error() {
		message = strings.TrimSpace(message) + " (content omitted)" + parserErrorEndPattern.FindString(err.Error())
	}
	return errors.New(message)
}
