package spec

import "testing"

func TestNumberOfATokenIsSecretUnlessItsNameIsAQuantity(t *testing.T) {
	for text, expected := range map[string]bool{
		"--token-pin=123456": true, "--token-code 4711": true, "TOKEN_PROD=123456": true, "token_id: 1234567\n": true, `{"tokenPin": 1234}`: true,
		"--token-ttl=3600 --token-pin=1234": true, "--token-account-pin=1234": true,
		"--agent-token-pin=482913": true, "--minio-token=482913 -v": true, "--minio-token-prod=482913": true, "--refresh-token-code=4711": true,
		"--token-cache-entries=10000": false, "--token-service-port=8443": false, "--token-bucket=5000": false, "TOKENTTL=3600": false,
		"--token-ttl=86400": false, "MAX_TOKENS=4096": false, "--max-tokens-per-request=4096": false, "--token-cache-size 10000": false,
		`{"tokenTimeoutMs": 5000}`: false, "--max-token-backlog=5000": false, "--token-workers=16": false, "--tokenizer-vocab=32000": false,
	} {
		if isSecret := new(FleetConfig).IsSecretValue("args", NewStringValue(text)); isSecret != expected {
			t.Errorf("IsSecretValue(%q) = %t; expected %t", text, isSecret, expected)
		}
	}
}
