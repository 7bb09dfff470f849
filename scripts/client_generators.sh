#!/usr/bin/env bash
# Installs the generators of API clients that web/test/browser/clients.test.ts runs, under target/tools/clients.
set -euo pipefail
cd "$(dirname "$0")/.."

python=(openapi-python-client==0.29.1)
node=(openapi-typescript@7.13.0 typescript@5.9.3)
folder=target/tools/clients
[ "$(cat $folder/installed 2>/dev/null)" != "${python[*]} ${node[*]}" ] || exit 0
python3 -c 'import ensurepip' 2>/dev/null || scripts/need.sh ensurepip:python3-venv
python3 -m venv --clear $folder
$folder/bin/python -m pip install --quiet --disable-pip-version-check "${python[@]}"
npm install --prefix $folder --silent --no-audit --no-fund "${node[@]}"
echo "${python[*]} ${node[*]}" >$folder/installed
