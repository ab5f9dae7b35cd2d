package spec

import (
	"strings"
	"testing"
)

func TestCredentialsAreSecretByDefault(t *testing.T) {
	secrets := map[string]any{
		"api_key": "x", "stripe.apiKey": "x", "passwd": "x", "DB_PASS": "x", "tls.private_key_pem": "x", "api_keys.partner": "x", "headers.Authorization": "x",
		"database_url": "postgres://app:p4/ss@db/shop", "cache": "redis://:1234@cache:6379", "dsn": "app:pw@tcp(db:3306)/shop",
		"brokers": []any{"amqp://guest:pw@queue"}, "odbc": "Server=db;Uid=app;Pwd=x;", "endpoint": "https://maps.example/v1?api_key=x",
		"pem": "-----BEGIN EC PRIVATE KEY-----", "header": "Bearer abc123def456", "github": "ghp_" + strings.Repeat("a", 36),
		"element": "<db>\n  <password>x</password>\n</db>", "attribute": `<property name="db.password" value="x"/>`,
		"hadoop": "<property><name>fs.secret</name><value>x</value></property>",
	}
	public := map[string]any{
		"cache_key": "user", "partition_key": "id", "api_key_header": "X-Key", "proxy_pass": "http://backend:8080/", "bypass": true, "keyspace": "shop",
		"url": "http://host:8080/users?mail=ann@example.com", "repository": "ssh://git@example.com/shop", "image": "oci://registry/web:v1@sha256:0123",
		"scheme": "Basic authentication", "empty": "<password></password>", "flags": "--sort-key=name",
	}
	isPublic := false
	for key, value := range secrets {
		declared := &FleetConfig{Keys: map[string]ApplicationKey{key: {Secret: &isPublic}}}
		if !new(FleetConfig).IsSecretValue(key, EncodeValue(value)) || declared.IsSecretValue(key, EncodeValue(value)) {
			t.Errorf("%s: %q must be secret unless it is declared public", key, value)
		}
	}
	for key, value := range public {
		if new(FleetConfig).IsSecretValue(key, EncodeValue(value)) {
			t.Errorf("%s: %q must be public", key, value)
		}
	}
}
