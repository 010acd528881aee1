#!/usr/bin/env bash
# Writes target/sablewire-VERSION-ARCH.tar.gz, which unpacks into a prefix such as /usr/local, and prints its path.
# Usage: scripts/package.sh [BINARY]. Without BINARY it builds the release binary.
set -euo pipefail
binary=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
if [ -z "$binary" ]; then
    cargo build --release --locked
    binary=target/release/sablewire
fi

prefix=$(mktemp -d)
trap 'rm -rf "$prefix"' EXIT
install -D "$binary" "$prefix/bin/sablewire"
mkdir -p target "$prefix"/share/{doc/sablewire,bash-completion/completions}
"$binary" completions bash > "$prefix/share/bash-completion/completions/sablewire"
cp -r ./*.md LICENSE-* docs examples "$prefix/share/doc/sablewire"
archive=target/$("$binary" --version | tr ' ' -)-$(uname -m).tar.gz
# An entry for a directory would replace an existing symbolic link, or change an existing directory's mode and owner.
(cd "$prefix" && find bin share -type f -print0 | sort -z) |
    tar -C "$prefix" --owner=0 --group=0 --mode=u=rwX,go=rX -czf "$archive" --null -T -
realpath "$archive"
