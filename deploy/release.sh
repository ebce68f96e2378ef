#!/usr/bin/env bash
# Builds release archives and their checksums. The version comes from the Git tag.
#
#   deploy/release.sh [OUTPUT_DIRECTORY [OS/ARCHITECTURE...]]
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
mkdir -p "${1:-$root/dist}"
output_directory=$(cd "${1:-$root/dist}" && pwd)
platforms=("${@:2}")
[[ $# -gt 1 ]] || platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
cd "$root"

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

build_binary() {
  CGO_ENABLED=0 go build -buildvcs=true -trimpath -ldflags=-s -o "$1" ./cmd/fedfence
}

host_binary=$staging_directory/fedfence
build_binary "$host_binary"
read -r _ version _ < <("$host_binary" version)

archives=()
for platform in "${platforms[@]}"; do
  name=fedfence-$version-${platform/\//-}
  directory=$staging_directory/$name
  mkdir -p "$directory/completions"
  GOOS=${platform%/*} GOARCH=${platform#*/} build_binary "$directory/fedfence"
  # Only tracked files, so that no local cluster directory or data set is shipped.
  git ls-files -z README.md 'LICENSE*' CHANGELOG.md 'api/*.proto' clients/python deploy/{nginx,prometheus,systemd,sysusers.conf} \
    docs examples journal workloads |
    tar --null -T - -cf - | tar -xf - -C "$directory"
  for shell in bash zsh fish; do
    "$host_binary" completion "$shell" > "$directory/completions/fedfence.$shell"
  done
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
  archives+=("$name.tar.gz")
  echo "$output_directory/$name.tar.gz"
done

cd "$output_directory"
if command -v sha256sum > /dev/null; then
  sha256sum "${archives[@]}" > SHA256SUMS
else
  shasum -a 256 "${archives[@]}" > SHA256SUMS
fi
