package verdict

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
)

// measuredPattern matches an amount, and the scenario in which it was measured.
var measuredPattern = regexp.MustCompile(`[0-9][0-9.,]*[%a-zA-Z]*| like [^,]*,`)

// IdentifyRisk returns a digest of the risk that key.Reason states, without its cause, its amounts and its scenario.
// Those differ between recordings.
func IdentifyRisk(key UnverifiedKey) string {
	statement, _, _ := strings.Cut(key.Reason, ". Remedy: ")
	if _, risk, found := strings.Cut(statement, ". Risk: "); found {
		statement = risk
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(measuredPattern.ReplaceAllString(statement, ""))))
}
