#!/bin/sh
# Usage: record_stopped_histories.sh OUTPUT_PATH FIRST_SEED SEED_COUNT
# Records random histories with the last commit that has the rules and the file model of ledger version 3.
# Pass the output to `go test ./test/pushsim -run StoppedRandom -stopped-histories OUTPUT_PATH`.
set -eu
output_path=$(realpath "$1")
script_directory=$(dirname "$(realpath "$0")")
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git -C "$script_directory/../../.." archive c8591c53 go.mod go.sum api controller internal test/testsupport | tar -x -C "$source_directory"
cd "$source_directory/internal/store/ledger"
cp "$script_directory/record_stopped_histories.go.txt" record_test.go
sed -i '/upgradeToVersion4Command/d; s/c.encodeEntry(supportedVersion,/c.encodeEntry(version3,/; s/^\twallTime time.Time$/&\n\tentries [][]byte/' rollout_test.go
sed -i 's/^func (m \*stateMachine) applyEncodedEntry.*/&\n\tm.entries = append(m.entries, entry)/' verdict_batch_test.go
go test . -run RecordRandom -timeout 0 -history-path "$output_path" -push-model-first-seed "$2" -push-model-seeds "$3"
