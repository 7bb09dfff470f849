# The journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry tells how things
stood when it was written, so its figures, and the names of files and tests, may be older than those in [docs/](../docs).

## Where it began

- [Earlier versions, and what they measured](earlier-versions.md)
- [Five crates for one, and constants that an experiment can set](crates-and-params.md)

## Sharp after a turn

- [Ways into a tile: chains, and nothing asked of the camera](ways-into-a-tile.md)
- [Scheduling: what goes in the next burst](scheduling.md)
- [Planning by when a tile is needed](when-a-tile-is-needed.md)
- [One planner: worth against bytes](planner.md)
- [Playout: one steady clock, and a delay that follows the link](playout.md)
- [Keyframe spacing follows the footage](keyframe-spacing.md)
- [Delivery: datagrams that we resend ourselves](delivery.md)
- [Rate control: arrival times, not a congestion window](rate-control.md)
- [Congestion control: a share of the measured capacity](congestion-control.md)
- [Forward error correction: XOR parity on long paths](forward-error-correction.md)

## Through a failure

- [Placement: the camera decides, and relays only pass it on](placement.md)
- [Failover: when to doubt a relay](failover.md)
- [When a link falls as its viewer changes relay](falling-links.md)
- [Sharp again within a second](sharp-again.md)
- [A large keyframe of the base is halved, and no more](base-keyframes.md)
- [From one failed trial in 200 to three in 10,000](last-freezes.md)
- [Slack for the 500 ms](freeze-slack.md)
- [Membership: etcd advises, and the relay decides](membership.md)

## Room for everyone

- [Admission, and sharing a short egress](admission.md)
- [Even seats: a herd, a second move, and regions](even-seats.md)
- [A full cluster, one failure after another](full-clusters.md)

## Recording

- [Recording: who counts, who copies, and who knows what should exist](recording-two-copies.md)
- [Recording against live video: whose bytes go first](recording-bandwidth.md)
- [Saved frames were lost: a third copy, and who yields to a rescue](recording-losses.md)
- [Relays as a write-ahead log, and an archive behind them](archive.md)
- [Saved means held by two at one moment](saved-at-one-moment.md)
- [Recording at the level that the uplink carries](recording-fit.md)
- [The camera as a copy: its uplink helps with a rescue](recording-camera.md)

## The relay as a process

- [The transport: QUIC without its congestion control, and then without its bookkeeping](transport.md)
- [The lane, held against RFC 9000, 9001 and 9221](lane-review.md)
- [What a viewer costs a relay, and what was done about it](relay-cost.md)
- [Tokens and keys](access.md)

## Cameras and browsers

- [Encoding: one OpenH264 for each track, steered from outside](video-encoding.md)
- [Thin uplinks: the camera leaves out whole tracks](thin-uplinks.md)
- [The ladder: each track picks its own size](picture-ladder.md)
- [AV1, and what its chains need](av1.md)
- [Talking back: soft state through both homes](room.md)
- [Ingest: libraries for the wire, and one take across a dropout](ingest.md)
- [Timing a live input: a jitter buffer before the decoder](live-timing.md)
- [The built-in scene: rays traced once, and a reel for small machines](built-in-scene.md)
- [Two viewers, and what holds them together](browser-twin.md)
- [One viewer, as WebAssembly](browser-wasm.md)
- [What a device can decode](device-limits.md)
- [Seams, sound, and measuring in a browser](browser-eye.md)
- [A browser that has lost its link must not dial](browser-outages.md)
- [The browser's three threads, and drawing without a GPU](browser-threads.md)

## Measuring

- [The judge: its own geometry, and one viewer at a time](judge.md)
- [Measuring the picture: a loop of real units, tables of error, and rivals](footage.md)
- [A simulator that is parallel, exact and close to the truth](simulator.md)
- [The link shaper: a packet's fate is settled as it enters](link-shaper.md)
- [Measuring for the eye, on links as people have them](second-measure.md)
- [The load driver: parties keep the link's time, not the wall's](load-driver.md)
- [Fitting 20,000 viewers and their relays on one machine](lean-driver.md)
- [At scale: the runs](at-scale.md)
- [Many machines: what one machine had not shown](many-machines.md)

## Looking for what is wrong

- [Random trials, and what they found](random-trials.md)
- [Finding rare freezes by their near misses](near-misses.md)
- [Coming back to a cluster that has changed](coming-back.md)
- [The promises at their limits](limits-of-the-promises.md)
- [Fuzzing](fuzzing.md)
- [A checker written apart from the judge](outside-check.md)
