# A full etcd hid cameras and spools

- **Found by** an independent test of known suspicions (known-28).
- **How it showed.** The API showed no camera, and called a recording whole while 95 frames were in a spool. A restarted relay answered 503.
- **Cause.** A full etcd 3.4 refuses plain writes and takes conditional ones, so saving went on while a node's own entries failed. An ingest's first failure ended its whole turn.
- **Fix.** Those entries are written as commits are, and each step of the turn is taken whatever the others do. Later releases of etcd were not tried: if they refuse both kinds, nothing is confirmed either.
- **Test.** `with_a_full_etcd_the_api_shows_cameras_and_answers_at_a_relay_that_restarts`.
