package spec

import "testing"

func TestCountOfTokensInATextIsNoSecret(t *testing.T) {
	for text, expected := range map[string]bool{
		"--max-tokens=1024": false, "--token-ttl 300 --port=80": false, "--token=1234": true, "--tokens=12ab": true,
		"--tokens=12345678": true, "--max-tokens=1024 --api-token=x": true, "--secret-tokens=1": true,
	} {
		if isSecret := new(FleetConfig).IsSecretValue("args", NewStringValue(text)); isSecret != expected {
			t.Errorf("IsSecretValue(%q) = %t; expected %t", text, isSecret, expected)
		}
	}
}
