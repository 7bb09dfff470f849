# docker build -t panorelay .   How to run it is in docs/guide/operations.md.

FROM rust:1-bookworm AS wasm
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY fuzz fuzz
COPY scripts/wasm.sh scripts/
RUN scripts/wasm.sh web/generated/panorelay.wasm

FROM node:22-bookworm-slim AS page
WORKDIR /src/web
COPY web/package.json web/package-lock.json ./
RUN npm ci --no-audit --no-fund
COPY web ./
COPY --from=wasm /src/web/generated generated
RUN npm run build

FROM rust:1-bookworm AS program
RUN apt-get update && apt-get install -y --no-install-recommends cmake nasm
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY fuzz fuzz
COPY .cargo .cargo
COPY --from=page /src/web/dist web/dist
COPY scripts/need.sh scripts/pgo.sh scripts/pgo_rustc.sh scripts/
COPY scenarios/training.toml scenarios/
RUN scripts/pgo.sh

# For deploy/compose.yml. It has the relay's user, who can read the certificates.
FROM debian:bookworm-slim AS etcd
RUN apt-get update \
    && apt-get install -y --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 4433 -m 700 /var/lib/catalog
USER 4433
ENV ETCD_DATA_DIR=/var/lib/catalog
CMD ["etcd"]

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates ffmpeg \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 4433 panorelay \
    && install -d -o panorelay -m 700 /var/lib/panorelay
COPY --from=program /src/target/release/panorelay /usr/local/bin/
USER panorelay
ENV STATE_DIRECTORY=/var/lib/panorelay
VOLUME /var/lib/panorelay
ENTRYPOINT ["panorelay"]
CMD ["relay", "--config", "/etc/panorelay/relay.toml"]
