package render

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// runProgram returns the output of a program. Its error has the program's own message.
func runProgram(ctx context.Context, directory string, environment []string, name string, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), &stderr
	output, err := command.Output()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if _, hasExited := errors.AsType[*exec.ExitError](err); hasExited && stderr.Len() > 0 {
		return nil, spec.Errorf("", 0, "%s %s: %s", name, arguments[0], strings.TrimSpace(stderr.String()))
	} else if err != nil {
		return nil, spec.Errorf("", 0, "%s %s: %v", name, arguments[0], err)
	}
	return output, nil
}

// repository is the git repository of the reviewed directory.
type repository struct {
	// root is the top level of the working tree, and prefix the reviewed directory relative to it.
	root, prefix string
}

func openRepository(ctx context.Context, directory string) (repository, error) {
	output, err := runProgram(ctx, directory, nil, "git", "rev-parse", "--show-toplevel", "--show-prefix")
	root, prefix, _ := strings.Cut(strings.TrimSuffix(string(output), "\n"), "\n")
	return repository{root, prefix}, err
}

// resolveTree returns the ID of a revision's tree.
func (r repository) resolveTree(ctx context.Context, revision string) (string, error) {
	output, err := runProgram(ctx, r.root, nil, "git", "rev-parse", "--verify", "--quiet", "--end-of-options", revision+"^{tree}")
	if err != nil && ctx.Err() == nil {
		return "", spec.Errorf("", 0, "%.200q is not a revision of this repository; a shallow clone must have both revisions", revision)
	}
	return strings.TrimSpace(string(output)), err
}

// changedFile is an entry that differs between two trees. Its path is relative to the reviewed directory.
type changedFile struct {
	path                string
	isSubmodule, isLink bool
}

func (r repository) listChangedFiles(ctx context.Context, oldTree, newTree string) (files []changedFile, err error) {
	output, err := runProgram(ctx, r.root, nil, "git", "diff-tree", "-r", "-z", "--raw", "--ignore-submodules=none", oldTree, newTree)
	for fields := strings.Split(string(output), "\x00"); len(fields) >= 2; fields = fields[2:] {
		modes := strings.Fields(strings.TrimPrefix(fields[0], ":"))[:2]
		relative, _ := filepath.Rel(filepath.Clean(r.prefix), fields[1]) // Both are relative to the root.
		files = append(files, changedFile{relative, slices.Contains(modes, "160000"), slices.Contains(modes, "120000")})
	}
	return files, err
}

// checkOut writes a tree to the new directory target, and leaves the repository's index and working tree alone.
func (r repository) checkOut(ctx context.Context, tree, target string) error {
	environment := []string{"GIT_INDEX_FILE=" + target + ".index"}
	for _, arguments := range [][]string{{"read-tree", tree}, {"checkout-index", "--all", "--ignore-skip-worktree-bits", "--prefix", target + "/"}} {
		if _, err := runProgram(ctx, r.root, environment, "git", arguments...); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Join(target, r.prefix), 0o700); err != nil {
		return err
	}
	// A renderer would copy a file of the pipeline's machine into the comment.
	return filepath.WalkDir(target, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type()&fs.ModeSymlink == 0 {
			return err
		}
		if resolved, err := filepath.EvalSymlinks(path); err != nil || !isWithin(resolved, target) {
			return os.Remove(path)
		}
		return nil
	})
}

// isWithin reports whether path is directory or lies below it.
func isWithin(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}
