package process

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
)

// verifyExecutable returns a Fault if the installed file is not the pinned executable. The host then installs
// it again for the next session, with an empty transition table. The fault is not the controller's, so another
// attempt is likely to succeed.
func (p *program) verifyExecutable() error {
	if p.fileHash == "" {
		return nil
	}
	if !p.isDamaged.Load() && hashFile(p.command[0]) == p.fileHash {
		return nil
	}
	p.isDamaged.Store(true)
	fault := p.newFault(FaultCrash, "its copy in %s is damaged, and will be replaced", p.directory)
	fault.IsKilled = true
	return fault
}

// attributeError returns err, unless a damaged file may have caused it. An intact executable is then not quarantined.
func (p *program) attributeError(err error) error {
	if _, isFault := errors.AsType[*Fault](err); isFault || p.isDamaged.Load() {
		return cmp.Or(p.verifyExecutable(), err)
	}
	return err
}

// hashFile returns the hexadecimal SHA-256 of a file, or the empty string if it is unreadable.
func hashFile(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return ""
	}
	return hex.EncodeToString(hash.Sum(nil))
}
