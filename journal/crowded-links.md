# Crowded links: everything gives way to the base

A link is *crowded* for a feed whose share is under 35%, and under six times the base. That takes three viewers or more, or a download. Jitter alone seldom lowers a share so far.
A feed that has lately used over half of the link is exempt for 10 s: a queue that appears then is more likely a download's. So is one behind a radio with batches of over 15 ms.

| On a crowded link | Why |
|---|---|
| Only the base keeps the floor of twice its bitrate. Tiles go within the share, less all that the voices need | Tiles and voices together took more than the link had |
| The queue's target rises half as fast. An overload begins at 55 ms or at heavy loss behind any queue, and cuts the share to 0.6 of what passes | All feeds send a keyframe at the same moment, and need the buffer for it |
| After an overflow a burst may be one packet | Two packets from each of eight feeds are more than 60 ms of 2.4 Mbit/s |
| Beside a download a feed competes for at most 0.7 of its usual share, and stops if holding back at heavy loss drains the queue | Feeds that competed kept the buffer full after the download had ended |
| The relay tells the viewer, which then counts on 2.5 times the base | Its delay covers a keyframe, it asks one relay at a time, and a new relay starts slowly |

Three rules hold on every link. A feed waits 3 s, not 1, before it competes, unless it had the link to itself. A newcomer's chain goes no faster than slow start, or six times the base.
And a newcomer whose packet has waited 7 ms behind others' holds its tiles for 300 ms, once, so that it sees the queue empty. That last did the most against freezes while viewers join.

Two viewers behind one policer see only the line's rate too. A viewer that a policer leaves under 3.5 times the base is told the same as on a crowded link.

**Tried, and no gain:** backing off three times as fast; a lower limit for overloads in slow start; ending slow start at the share that passes; a longer silence timeout; no copies of repairs in an overload.
Taking heavy loss for an overload at any queue hid policers. Stopping all voices in every overload ended most freezes by itself, but cut off speech for longer. Starting every viewer without tiles at 1.5 times the base slowed lone viewers back from an outage.
