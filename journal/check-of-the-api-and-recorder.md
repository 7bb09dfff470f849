# An independent check of the API, the recorder and one port

The check took its promises from the guides, and tried them on real processes with a real etcd. Each trial ran once, on eight busy cores, so it says nothing of speed.

## What broke

**A stale relay undid revocations, and a recording was erased.** One relay was down while a token was revoked, a stream key replaced, a call deleted and a `keep_s` removed.
Then etcd was lost, or restored from a snapshot, and that relay came back first. It accepted a change of the title, which made its old record the latest. The revoked token watched again, the old key and the deleted call were back,
a name was given out twice, and retention erased a recording. Under load, with all relays up, a rebuild also gave a 404 for a call that had just been made.

Merging records field by field would have kept the revocations, and still given wrong answers meanwhile. So requests and retention now wait for the catalog's rebuild, as reads of recordings do, and for each relay to give its calls back.
With that, the same trials gave no wrong answer. The price is that the API answers 503 until a missing relay returns or is given up. Three cases remain:

- The stale relay still admits viewers by its own copy until it hears of a newer one, since admission never waits.
- A rebuild waits for no relay that has no `--recordings` and is down, unless the member list still names it.
- If etcd's files are put back by hand while every relay that knows better is down, only `catalog rebuild` begins a rebuild.

**A new call erased an older recording.** `publish --call hall --record` needs no record in the API. A later call with the title "Hall" was given the same name, and its `keep_s` erased that recording.
A name that is made from a title now passes over any that has takes in the catalog. It can still be that of a call which was only ever live.

**`publish FILE --loop` froze for ten seconds** when an H.264 file first ended, and afterwards no longer read what the stream said of its orientation. ffmpeg 5.1 closes a bitstream filter at the end of a loop, which silenced the copy of the packets.
A looped input now has no such filter. So one without presentation times, as in AVI, is shown as ffmpeg decodes it.

## What held

| Promise | Trial | Result |
|---|---|---|
| Saved frames read back | 13 calls on four relays of eight shards, on ext4 with an archive. Three had real still footage: H.264, AV1, and RTMP. Each relay and the ingest were killed in turn, and then all relays | `verify` found every frame that a camera called saved. The three exports decoded to as many frames. The archive alone had the 12 ended calls, and failed aloud for the open one |
| The same through changes of level | H.264 and AV1 on relays of twelve shards, with the uplink throttled for 20 s, one relay killed, one wiped, and the third down for the read | All 1,506 frames of each, at three levels. The worst exported frame had 41 dB against the source |
| Stored data opens | Samples of 8a60bcb, caaae12 and 06bdbae | All eight takes were the same, frame for frame |
| `serve` upgrades | A folder of 06bdbae, started twice | The same keys, links and recordings. A replaced link and a deleted call's link and key stayed refused |
| A retry acts once | Six clients sent each request twice to random relays. Each relay was killed, and etcd was paused, restored and lost | All relays listed exactly the 299 calls that should remain, with the right keys and closures. One answer was the 404 above |
| Customers are apart | Ten requests outside a prefix | All 401 |
| A cap holds | Ten viewers for three places, while each relay was killed | Three watched at each count |
| Revocations hold | By name, for a token of the call and one of a prefix, and then `unmute` | The viewer was out when the answer came, and stayed out |
| One port, and WebSockets | Chromium by each transport, on relays of four shards with `--one-port`, through four deaths of its relay | Both were on their standby 1.5 s later, with the top level. The recording was whole |

## Not tried

Power cuts under direct writes, S3, an etcd of several members, stream keys at an ingest that is cut off, and WebSockets under load or loss.
