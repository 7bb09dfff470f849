# A parked holder died unnoticed

Reports: recording-13.

Among 100 relays, a take had one copy for 35 s after a holder died. Beyond 32 peers the idle ones are parked. Their replicas still count, and only two a second were given a turn.

Turns are dear, since each compares every shared take anew. So each parked peer is now also visited every 5 s, with a handshake and one heartbeat. One that does not answer, has restarted or has begun to refuse
frames gets its turn at once. That costs a relay 13 handshakes a second among 100 relays, and at most 100, so the round grows longer beyond 500 parked peers.

Test: `among_a_hundred_relays_a_lost_copy_is_replaced_within_ten_seconds`.
