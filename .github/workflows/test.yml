name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: test-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-latest
    # The Makefile installs Debian's packages. Ubuntu has Chromium and Firefox only as snaps.
    container:
      image: rust:1.95-bookworm
      # Some tests make network namespaces, and Chromium needs shared memory.
      options: --privileged --shm-size 2g
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - run: rustup component add clippy rustfmt
      - uses: actions/cache@v4
        with:
          path: target/tools
          key: tools-${{ hashFiles('Makefile') }}
      - run: make test
