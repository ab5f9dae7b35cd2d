package spec

import (
	"regexp"
	"slices"
	"strings"
)

// secretWords make any name secret that contains one.
var secretWords = []string{"password", "passwd", "passphrase", "secret", "token", "credential"}

// ambiguousWords make a name secret only as secretNamePattern says: api_key is a credential, and cache_key is not.
var ambiguousWords = []string{"key", "pass", "pwd", "authorization"}

// secretNamePattern matches a lowercase name with one segment that ends in the name of a credential.
var secretNamePattern = regexp.MustCompile(`(?:` +
	`(?:api|app|application|access|account|auth|client|database|db|encryption|hmac|license|master|priv|private|service|session|shared|signing|ssh)[_.-]?keys?` +
	`|(?:^|\.|(?:admin|auth|database|db|ftp|key|ldap|login|mail|mysql|pg|postgres|redis|root|smtp|store|user)[_-]?)pass` +
	`|pwd|(?:^|[_.-])authorization` +
	`)(?:[_-]?(?:b64|base64|data|hex|pem|value))?(?:$|\.)`)

// credentialPattern matches a value that is a credential under any name.
var credentialPattern = regexp.MustCompile(strings.Join([]string{
	`://[^/\s:@]*:(?:[^/\s@]+|[^\d\s@][^\s@]*)@`, // the password of a URL
	`://[\w.~%-]{20,}@`,                          // a token as the user of a URL
	`:[^\s@:]+@(?:tcp|unix)\(`,                   // the password of a MySQL data source name
	`jdbc:oracle:\w+:[^\s/@]+/[^\s@]+@`,
	`[?&](?i:sig|signature|x-amz-signature)=[\w%+/]{16,}`,
	`-----BEGIN [A-Z0-9 ]*PRIVATE KEY`,
	`\beyJ[\w-]{8,}\.eyJ[\w-]{8,}\.`, // a JSON Web Token
	`\b(?:Bearer|Basic) [\w.~+/-]*[0-9=][\w.~+/=-]{7,}`,
	`hooks\.slack\.com/services/\w+/\w+/\w+`,
	// The documented prefixes of the tokens of GitHub, GitLab, Slack, Stripe, Google and twin, and of the key IDs of AWS.
	`\b(?:gh[opsur]_\w{30,}|github_pat_\w{30,}|glpat-[\w-]{20,}|xox[abprs]-[\w-]{10,}|[sr]k_(?:live|test)_\w{16,}|AIza[\w-]{35}|twin_[A-Z2-7]{26}|A[KS]IA[A-Z0-9]{16}\b)`,
}, "|"))

func containsAny(lowercaseText string, words []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(lowercaseText, word) })
}

// isSecretName reports whether the name of a key, or of one of its parents, is that of a credential.
func isSecretName(name string) bool {
	name = strings.ToLower(name)
	return containsAny(name, secretWords) || containsAny(name, ambiguousWords) && secretNamePattern.MatchString(name)
}

// mayHaveSecretName is a quick test for a text that may assign to a name of isSecretName.
func mayHaveSecretName(text string) bool {
	text = strings.ToLower(text)
	return containsAny(text, secretWords) || containsAny(text, ambiguousWords)
}

// hasCredential reports whether text has one of the forms of credentialPattern. The digest of an image follows an @ too.
func hasCredential(text string) bool {
	const minCredentialBytes = 8
	return len(text) >= minCredentialBytes && credentialPattern.MatchString(strings.ReplaceAll(text, "@sha256:", " "))
}
