# One machine of the cluster in docs/guide/operations.md, in containers. Its files are in /etc/panorelay.
#
#   NUMBER=1 docker-compose --profile relay up -d    # on 192.0.2.1, and likewise on .2 and .3
#   NUMBER=11 docker-compose --profile front up -d   # on 192.0.2.11 and .12
#   NUMBER=13 docker-compose --profile tiler up -d   # on 192.0.2.13 and .14
#
# Clients are sent to each machine's own address, so the containers use the host's network.

x-service: &service
  network_mode: host
  restart: always

x-panorelay: &panorelay
  <<: *service
  image: panorelay
  build: ..
  ulimits:
    nofile: 65536

x-ingest: &ingest
  <<: *panorelay
  volumes: [/etc/panorelay:/etc/panorelay:ro, spool:/var/lib/panorelay]
  # SIGTERM drains it, which waits for the cameras that are connected to it.
  stop_grace_period: 12h
  entrypoint:
    - panorelay
    - ingest
    - --listen=0.0.0.0
    - --advertise=192.0.2.${NUMBER:-1}
    - --name=ingest.example.com
    - --keys=/etc/panorelay/keys
    - --certificate=/etc/panorelay/certificate.pem
    - --certificate-key=/etc/panorelay/key.pem
    - --relay=192.0.2.1:4433,192.0.2.2:4433,192.0.2.3:4433
    - --server-name=relay.example.com
    - --ca=/etc/panorelay/ca.pem
    - --etcd=https://192.0.2.1:2379,https://192.0.2.2:2379,https://192.0.2.3:2379
    - --etcd-ca=/etc/panorelay/ca.pem
    - --etcd-certificate=/etc/panorelay/certificate.pem
    - --etcd-certificate-key=/etc/panorelay/key.pem

services:
  relay:
    <<: *panorelay
    profiles: [relay]
    command: [relay, --config=/etc/panorelay/relay.toml]
    # Its user may not listen on port 443.
    environment:
      PANORELAY_HTTP_PORT: "8443"
    volumes: [/etc/panorelay:/etc/panorelay:ro, recordings:/var/lib/panorelay]
    stop_grace_period: 50s

  etcd:
    <<: *service
    profiles: [relay]
    build:
      context: ..
      target: etcd
    env_file: etcd.env
    environment:
      ETCD_NAME: relay${NUMBER:-1}
      ETCD_LISTEN_CLIENT_URLS: https://192.0.2.${NUMBER:-1}:2379
      ETCD_ADVERTISE_CLIENT_URLS: https://192.0.2.${NUMBER:-1}:2379
      ETCD_LISTEN_PEER_URLS: https://192.0.2.${NUMBER:-1}:2380
      ETCD_INITIAL_ADVERTISE_PEER_URLS: https://192.0.2.${NUMBER:-1}:2380
    volumes: [/etc/panorelay:/etc/panorelay:ro, catalog:/var/lib/catalog]

  front:
    <<: *ingest
    profiles: [front]
    command: [--log-format=json, --cores=0]

  tiler:
    <<: *ingest
    profiles: [tiler]
    command: [--log-format=json]

volumes:
  catalog:
  recordings:
  spool:
