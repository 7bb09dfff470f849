# A firewall made relays seem stopped

Reports: none; left open by the fix of recording-1.

Behind a firewall that rejects packets, a read missed in silence the takes that two relays beyond it had begun. ICMP "port unreachable" passed for proof that a relay had stopped.

No answer from the network is proof: behind such a firewall each side receives just what it would if the other had died. A relay now takes another for stopped only if both run on one host, as under `up` and `serve`,
and the kernel's own table of sockets lacks the other's port.

It costs availability. On separate hosts, while any two members are down, `list` and reads of a whole call fail: `--take` still reads an ended take, and `--partial` gives all that is there. Members that have drained count
for the ten minutes that etcd's list keeps them. In return a new take waits for no third relay on another host, since that wait only made the proof sound.

Tests: `a_firewall_that_rejects_makes_no_relay_seem_stopped`, `a_port_that_is_open_is_not_taken_for_closed_because_packets_to_it_are_rejected`,
`a_new_take_does_not_wait_for_a_third_relay_on_another_host_which_answers_for_no_two`.
