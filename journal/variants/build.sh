#!/usr/bin/env bash
# Builds OUTPUT_DIRECTORY/default, and OUTPUT_DIRECTORY/NAME with NAME.patch applied, for each NAME.
# Usage: journal/variants/build.sh OUTPUT_DIRECTORY [NAME...]
set -euo pipefail
output_directory=$(realpath -m "$1")
shift
cd "$(dirname "${BASH_SOURCE[0]}")/../.."

go build -trimpath -o "$output_directory/default" ./cmd/fedfence
for name in "$@"; do
  source_directory=$(mktemp -d)
  tar -cf - --exclude=.git --exclude="$(realpath --relative-to=. "$output_directory")" . | tar -xf - -C "$source_directory"
  (
    cd "$source_directory"
    git apply "journal/variants/$name.patch"
    if grep -q '^+++ .*\.proto$' "journal/variants/$name.patch"; then
      go tool -modfile=tools/go.mod buf generate
    fi
    go build -trimpath -o "$output_directory/$name" ./cmd/fedfence
  )
  rm -rf "$source_directory"
done
