#!/usr/bin/env bash
# Makes the folders that older releases leave: a coordinator's, an archive's, two volunteers' and a backup.
# Their keys belong to a run that has only ever existed on loopback.
set -euo pipefail
cd "$(dirname "$0")"
here=$PWD
for release in 394f3b0 4ce75f1 6bd6e28e 15125bd6 009f696a; do
  build=$(mktemp -d)
  git -C "$(git rev-parse --show-toplevel)" archive "$release" | tar -x -C "$build"
  go build -C "$build" -o swarmweave ./cmd/swarmweave
  OUTSIDE_TEST_BINARY=$build/swarmweave OUTSIDE_TEST_FOLDERS=$here/$release.tar.gz go test -count=1 -run '^TestMakeOlderFolders$' ..
  rm -r "$build"
done
