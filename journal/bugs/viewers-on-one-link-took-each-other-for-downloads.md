# Viewers on one link took one another for downloads

Reports: none; found while varying the scenarios of freeze-1 and promises-5.

**How it showed.** Eight viewers share a steady link of 3.5 times their bases of 0.13 Mbit/s, with a buffer of 200 ms, and four of them talk. Viewers froze in most runs, with or without a failure,
and the buffer stayed full. On little over twice their bases, with a buffer of 60 ms, they froze in every run without voices.

**Causes.**

- A newcomer took the queue that it met for the path's length, and kept it up with tiles while all the others yielded.
- After a second of that the others began to compete, each with up to half the link, and then none heeded an overload. Nothing ended that state.
- Tiles had the base's floor of twice its bitrate too, and voices came on top of a feed's share.
- A viewer saw only the whole link's capacity. So it kept a short delay, asked two relays at once when the queue grew, and told a new relay that it had all of the link.

**Fix.** On a *crowded* link, where a feed has under 35% and under six times the base, everything else gives way to the base. [The design and its figures](../crowded-links.md) have each part, and what it cost.

In one run of 20 on the shallow link someone still froze while the last viewers joined. [That had other causes](the-delay-left-no-time-for-repairs.md).

**Tests.** `eight_viewers_who_hear_voices_on_one_link_do_not_freeze` and `eight_viewers_do_not_freeze_on_a_shallow_link_of_little_over_twice_their_bases` in `crates/lab/tests/freezes.rs`, and
`eight_feeds_that_competed_with_a_download_empty_the_buffer_once_it_has_ended` in `rate_control`.
