package client

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/durable"
)

// Environment variables that clients read.
const (
	ConfigVariable = "TWIN_CONFIG"
	TokenVariable  = "TWIN_TOKEN"
)

// Config is the content of client.yaml.
type Config struct {
	// Servers are "host:port" addresses.
	Servers []string `yaml:"servers"`
	Token   string   `yaml:"token,omitempty"`
	// CACertificate is the cluster authority's certificate in PEM.
	CACertificate string `yaml:"ca_certificate,omitempty"`
	// CAFile is read if CACertificate is empty. It is relative to the config file.
	CAFile string `yaml:"ca_file,omitempty"`
}

// LoadConfig reads a client.yaml.
func LoadConfig(path string) (Config, error) {
	var config Config
	data, err := os.ReadFile(path)
	if err == nil {
		err = yaml.Unmarshal(data, &config)
	}
	if err != nil {
		return config, spec.Errorf(path, 0, "cannot read the client configuration: %v", err)
	}
	if config.CACertificate == "" && config.CAFile != "" {
		if !filepath.IsAbs(config.CAFile) {
			config.CAFile = filepath.Join(filepath.Dir(path), config.CAFile)
		}
		certificate, err := os.ReadFile(config.CAFile)
		if err != nil {
			return config, spec.Errorf(path, 0, "ca_file: %v", err)
		}
		config.CACertificate = string(certificate)
	}
	return config, nil
}

// Save atomically writes the configuration to path, readable only by its owner.
func (c Config) Save(path string) error {
	data, err := yaml.Marshal(c)
	if err != nil {
		return fmt.Errorf("encode the client configuration: %w", err)
	}
	return durable.WriteFile(path, data, 0o600)
}

// LoadEnvironmentConfig reads the file that TWIN_CONFIG names.
func LoadEnvironmentConfig() (Config, error) {
	path := os.Getenv(ConfigVariable)
	if path == "" {
		return Config{}, spec.Errorf("", 0, "%s is not set; set it to the client.yaml that `twin up` or `twin init` wrote", ConfigVariable)
	}
	return LoadConfig(path)
}

// NewFromEnvironment returns the client that TWIN_CONFIG, TWIN_TOKEN and `twin login` describe.
func NewFromEnvironment() (*Client, error) {
	config, err := LoadEnvironmentConfig()
	if err != nil {
		return nil, err
	}
	fileToken := config.Token
	token, isSignIn := config.selectToken()
	config.Token = token
	created, err := New(config)
	if err == nil && isSignIn {
		created.isSignIn, created.fallbackToken = true, strings.TrimSpace(fileToken)
	}
	return created, err
}
