package injector

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/backup"
	"github.com/kobaltline/twin/test/faults/history"
)

// listOperationPlans returns the plans in which one server is impaired but running, certificates expire, or
// a backup is made. The plans on one server require progress while their fault lasts.
func (c *Cluster) listOperationPlans(role pki.Role) []plan {
	if role != pki.RoleServer {
		return []plan{{string(role) + "/expired-certificates", expireCertificates}}
	}
	leaderFaults := []faultKind{faultStalledDisk, faultCutRelays}
	if c.options.UseTmpfs {
		leaderFaults = append(leaderFaults, faultLowDisk)
	}
	plans := []plan{{"server/restarting-follower", restartFollowerRepeatedly}, {"server/backup", verifyBackup}}
	for _, kind := range leaderFaults {
		plans = append(plans, plan{fmt.Sprint("server/lasting/", kind), func(s *scheduler) {
			defer s.injectFault(kind, s.rankMembers()[0])()
			s.requireRehearsalAndRollout(kind)
		}})
	}
	return plans
}

func (s *scheduler) requireRehearsalAndRollout(kind faultKind) {
	s.requireProgress(fmt.Sprint("a rehearsal during ", kind), s.schedule.Rehearse)
	startTime := time.Now()
	s.requireProgress(fmt.Sprint("a rollout during ", kind), func(ctx context.Context) error {
		list, err := s.Client.ListRollouts(ctx)
		if err == nil && !slices.ContainsFunc(list.Rollouts, func(r api.RolloutSummary) bool { return r.EndedAt.After(startTime) }) {
			return fmt.Errorf("no rollout has ended since %s", history.FormatTime(startTime))
		}
		return err
	})
}

func restartFollowerRepeatedly(s *scheduler) {
	follower := selectOne.selectTargets(s.rankMembers())
	pending, finish := context.WithCancel(s.ctx)
	var progress sync.WaitGroup
	defer progress.Wait()
	progress.Go(func() {
		defer finish()
		s.requireRehearsalAndRollout(faultKill)
	})
	for pending.Err() == nil {
		s.injectFault(faultKill, follower...)()
		s.sleepBetween(500*time.Millisecond, 2*time.Second)
	}
}

// verifyBackup makes a backup while the clients store and delete snapshots.
func verifyBackup(s *scheduler) {
	path := filepath.Join(s.options.DataDirectory, "backup.zip")
	isDownloaded := s.requireProgress("a backup", func(ctx context.Context) error {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		return errors.Join(s.Client.DownloadBackup(ctx, file), file.Close())
	})
	if !isDownloaded {
		return
	}
	summary, err := backup.Verify(path)
	if err != nil || len(summary.LostChunks) > 0 {
		s.recorder.AppendViolation(history.CheckChunks, "the backup has lost chunks %q, and the error %v", summary.LostChunks, err)
	}
	s.recorder.Append(history.History{Counts: map[string]int{"backups verified": 1}})
}

// expireCertificates restarts the role's processes with a certificate that soon expires. It then renews the
// certificate without a restart.
func expireCertificates(s *scheduler) {
	const validity = 3 * time.Second
	directory := s.Directory.CredentialsPath(s.role)
	path := filepath.Join(directory, pki.IdentityFile)
	original, readError := os.ReadFile(path)
	identity, identityError := pki.Load(directory)
	authority, authorityError := pki.LoadAuthority(s.Directory.AuthorityPath())
	if err := errors.Join(readError, identityError, authorityError); err != nil {
		s.abortOnError(err)
		return
	}
	subject := identity.Subject()
	defer s.injectFault(faultExpiredCertificate, s.members...)()
	s.abortOnError(authority.Issue(directory, pki.Request{Role: s.role, Name: subject.Name, Hosts: subject.Hosts, Validity: validity}))
	s.injectFault(faultKill, s.members...)()
	s.sleepBetween(2*validity, 3*validity)
	s.abortOnError(durable.WriteFile(path, original, 0o600))
}

// stallDisk blocks the fsync calls of a process until undo is called.
func (s *scheduler) stallDisk(target *node) (undo func()) {
	tracer := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(target.PID),
		"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=1000s")
	if err := tracer.Start(); err != nil {
		s.abortOnError(err)
		return func() {}
	}
	return func() {
		_ = tracer.Process.Kill() // Wait reports a tracer that has already exited.
		if err := tracer.Wait(); tracer.ProcessState.Exited() {
			s.abortOnError(errors.Join(fmt.Errorf("strace did not stay attached to %s", target.name), err))
		}
	}
}

// damageControllers flips a bit in each controller executable that a worker has written to its disk.
func (s *scheduler) damageControllers(target *node) {
	// The worker may add and remove files meanwhile, so an error only lowers the recorded count.
	_ = filepath.WalkDir(filepath.Join(target.DataDirectory, "controllers"), func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		if len(content) == 0 {
			return nil
		}
		content[s.random.IntN(len(content))] ^= 1
		if durable.WriteFile(path, content, 0o700) == nil {
			s.recorder.Append(history.History{Counts: map[string]int{"controller files damaged": 1}})
		}
		return nil
	})
}
