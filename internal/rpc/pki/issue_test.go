package pki

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestIssueKeepsOtherListedAuthorities(t *testing.T) {
	previous, err := CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	next, err := CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	path, expected := filepath.Join(t.TempDir(), CAFile), append(previous.EncodeCertificate(), next.EncodeCertificate()...)
	if err := os.WriteFile(path, expected, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := next.Issue(filepath.Dir(path), Request{Role: RoleServer}); err != nil {
		t.Fatal(err)
	}
	actual, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if string(actual) != string(expected) {
		t.Fatal("Issue changed", CAFile)
	}
	if err := testsupport.RequireValue(CreateAuthority(t.TempDir())).Issue(filepath.Dir(path), Request{Role: RoleServer}); err != nil {
		t.Fatal(err)
	}
	replaced := testsupport.RequireValue(os.ReadFile(filepath.Join(filepath.Dir(path), ReplacedCAFile)))
	testsupport.AssertEqual(t, ReplacedCAFile, string(replaced), string(expected))
}
