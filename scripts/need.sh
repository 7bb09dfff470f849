#!/usr/bin/env bash
# Usage: need.sh COMMAND:PACKAGE...
# Installs the Debian package of each command that is missing. A package that has no command is given alone.
set -euo pipefail

missing=()
for pair in "$@"; do
  if [[ $pair == *:* ]]; then
    command -v "${pair%%:*}" >/dev/null || missing+=("${pair#*:}")
  elif command -v dpkg-query >/dev/null; then
    [ "$(dpkg-query -Wf '${db:Status-Status}' "$pair" 2>/dev/null)" = installed ] || missing+=("$pair")
  fi
done
[ ${#missing[@]} -gt 0 ] || exit 0

if ! command -v apt-get >/dev/null; then
  echo "Please install: ${missing[*]}" >&2
  exit 1
fi
as_root=(env DEBIAN_FRONTEND=noninteractive)
[ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
echo "Installing ${missing[*]}"
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -qq --no-install-recommends "${missing[@]}" >/dev/null
