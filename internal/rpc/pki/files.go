package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
)

// watchedFile holds the parsed content of a file, and parses it again after the file changes.
type watchedFile[Value any] struct {
	path string
	read func(path string) (Value, error)

	mutex    sync.Mutex
	value    Value
	fileInfo os.FileInfo
}

func (f *watchedFile[Value]) reloadValue() error {
	fileInfo, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	if f.fileInfo != nil && os.SameFile(fileInfo, f.fileInfo) && fileInfo.ModTime().Equal(f.fileInfo.ModTime()) {
		return nil
	}
	value, err := f.read(f.path)
	if err == nil {
		f.value, f.fileInfo = value, fileInfo
	}
	return err
}

func (f *watchedFile[Value]) getValue() Value {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.reloadValue(); err != nil {
		slog.Warn("certificate reload failed; the previous certificate stays in use", "error", err)
	}
	return f.value
}

// authoritySet is the content of a CA file. It has two authorities while one replaces the other.
type authoritySet struct {
	certificates []*x509.Certificate
	pool         *x509.CertPool
}

func (s *authoritySet) contains(authority *x509.Certificate) bool {
	return slices.ContainsFunc(s.certificates, authority.Equal)
}

func readAuthorities(path string) (*authoritySet, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseAuthorities(content)
}

func parseAuthorities(content []byte) (*authoritySet, error) {
	set := &authoritySet{pool: x509.NewCertPool()}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d of the CA file: %w", len(set.certificates)+1, err)
		}
		set.certificates = append(set.certificates, certificate)
		set.pool.AddCert(certificate)
	}
	if len(set.certificates) == 0 {
		return nil, errors.New("the CA file holds no PEM certificate")
	}
	return set, nil
}
