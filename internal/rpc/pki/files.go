package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
)

// watchedFile holds the parsed content of a file, and parses it again after the file changes.
type watchedFile[Value any] struct {
	path string
	read func(path string) (Value, error)
	// current has no lock, for which thousands of handshakes would wait during each other's system calls.
	current atomic.Pointer[fileVersion[Value]]
}

type fileVersion[Value any] struct {
	value    Value
	fileInfo os.FileInfo
}

func (f *watchedFile[Value]) reloadValue() error {
	for {
		previous := f.current.Load()
		fileInfo, err := os.Stat(f.path)
		if err != nil {
			return err
		}
		if previous != nil && os.SameFile(fileInfo, previous.fileInfo) && fileInfo.ModTime().Equal(previous.fileInfo.ModTime()) {
			return nil
		}
		value, err := f.read(f.path)
		if err != nil || f.current.CompareAndSwap(previous, &fileVersion[Value]{value, fileInfo}) {
			return err
		}
	}
}

func (f *watchedFile[Value]) getValue() (value Value) {
	if err := f.reloadValue(); err != nil {
		slog.Warn("certificate reload failed; the previous certificate stays in use", "error", err)
	}
	if current := f.current.Load(); current != nil {
		value = current.value
	}
	return value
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
