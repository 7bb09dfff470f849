# Four voices did not fit beside the base on a thin link

Reports: none; found by the outside check. It was the cost of [putting the base first](../the-base-first.md).

**How it showed.** On links of 0.55 Mbit/s, under a base of 0.22, every viewer missed some voice for 6 to 26 s while four people talked.

**Causes.** The base keeps twice its rate, to catch up after a keyframe or a failure. That leaves 110 kbit/s, and four voices took 185, of which 64 were sound.
The feed also took the queue that voices add for another flow's, lowered its share, and so counted them twice. And a speaker who turned out to be the guide counted twice for half a second.

**Fix.** A listener without room for a packet of each voice gets 60 ms of all in one (`crates/relay/src/bundle.rs`): 26 kbit/s for one voice, and 80 for four. On a link that is too thin for two viewers, bundles
go by its capacity and not by the share. They stop there while the base is late. An older page is sent none. Of 100 runs, 10 then had a gap of over 500 ms where all had, with or without a relay's death: 14 of 800 listeners, for at most 1.1 s.

**Cost.** Up to 60 ms of delay, and no redundancy, so a lost packet is 60 ms of silence. A newcomer on a thin link hears all four only a second after its first picture.
Far viewers of a fixed camera on 2.1 to 4 bases hear 4.6 times as many packets, and had 32 freezes in 400 runs where they had 27. Without the stop for a late base, it was nearly twice as many as before.
On shared links, policed or not, 600 runs had 8 freezes where they had 13.
On 500 new seeds each, with bundles and the rest switched off and on, the fixed camera's viewers had 18 and 14 freezes, and those behind a shared policer 16 and 19. So no cost in freezes can be measured.
Stalls rose by 9% in both. In Chromium, two voices played whole and in order through bundles, and into and out of them. An older page was sent none, and this page heard an older relay.

**What is left.** Under 80 kbit/s beyond twice the base, four voices cannot fit without taking the base's room. And a feed cannot tell what it has of a link that others share: its share wavers
about twice the base, which is its floor, so voices come and go. Eight viewers on 3.5 times their bases hear 18 to 29% more packets than they did, but every run has gaps of seconds. So it is on a link that loses 15%, which looks policed,
and now and then when a full relay's own queue looks like the link's. Sending voices regardless is what [used to freeze such viewers](voices-took-a-thin-link-from-the-base.md).
[Shared links were mended later.](../overdue-base.md#voices)

**Tests.** `four_voices_fit_beside_a_thin_base_on_a_thin_link` in `crates/lab/tests/freezes/voices.rs`, and those in `bundle.rs` and `signals.rs`.
