#!/usr/bin/env bash
# Lints and type-checks the Python that pyproject.toml does not leave out.
set -euo pipefail
cd "$(dirname "$0")/.."

tools=(ruff==0.17.9 mypy==2.5.0)
venv=target/tools/python
if [ "$(cat $venv/installed 2>/dev/null)" != "${tools[*]}" ]; then
  python3 -c 'import ensurepip' 2>/dev/null || scripts/need.sh ensurepip:python3-venv
  python3 -m venv --clear $venv
  $venv/bin/python -m pip install --quiet --disable-pip-version-check "${tools[@]}"
  echo "${tools[*]}" >$venv/installed
fi

$venv/bin/python -m ruff check
$venv/bin/python -m ruff format --check
$venv/bin/python -m mypy
