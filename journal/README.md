# The journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry tells how things
stood when it was written, so its figures, and the names of files and tests, may be older than those in [docs/](../docs).
Entries *in italics* describe a design that has been replaced. They stay for what they measured.

New here? Read [ways into a tile](ways-into-a-tile.md), [the planner](planner.md), [congestion control](congestion-control.md) and
[placement](placement.md): the rest hangs on those four.

## Sharp after a turn

| Entry | Decided |
|---|---|
| [Ways into a tile](ways-into-a-tile.md) | Chains from the relay's cache, and no keyframes on request |
| [The planner](planner.md) | One knapsack, which weighs a tile's worth against its bytes |
| *[The first two planners](earlier-planners.md)* | Rank by deadline; plan by when a tile is needed |
| [Playout](playout.md) | One steady clock, and a delay that follows the link |
| [Delivery](delivery.md) | Datagrams and retransmission, with parity on long paths |
| [Congestion control](congestion-control.md) | Measure capacity from each burst, and search only for a share of it |
| [One model of the link](link-model.md) | One estimate in place of seven detectors of overload |
| [Forecasts](turns-by-forecast.md) | A learned forecast, the crowd's first movers, and prefetching on idle links |
| [Refresh frames](refresh-frames.md) | Long-lived keyframes for still tiles, and shorter chains for moving ones |
| [A crowd's votes](turns-by-votes.md) | Find where a crowd turns sooner, and spend idle time on keyframes |
| [Fallback levels](fallback-levels.md) | Which lower level is kept ready for a link's fall, and for a change of relay |
| [Falls and runs of loss](falls-and-runs-of-loss.md) | Notice a fall one burst sooner, and get tiles through runs of loss |
| [A delay that wanders](wandering-delay.md) | Tell it from a queue by the way back |
| [Wander on the way forth alone](one-way-wander.md) | Only delay between bursts counts, and only if the gaps give way to longer bursts |
| [A few viewers on one link](a-few-on-one-link.md) | They divide it equally, and keep their levels |

## Through a failure

| Entry | Decided |
|---|---|
| [Placement](placement.md) | The camera chooses its homes, so relays never have to agree |
| [The viewer's failover](viewer-failover.md) | A pool of candidates and one pure selection, as in ICE |
| *[Failover, the first rounds](failover.md)* | When to doubt a relay, on falling links and after an outage |
| [One urgency](one-urgency.md) | The base's loss recovery follows how near the viewer is to running out |
| [The base first](the-base-first.md) | Everything else on a link gives way to the base, and what that costs |
| [Crowded links](crowded-links.md) | How viewers who share a thin link keep the base |
| [Zones and regions](losing-zones-and-regions.md) | A reserve for a zone, relays abroad known beforehand, and slow relays that drain |
| [Sharp again within a second](sharp-again.md) | Live units before old chains; how a home finds that it is cut off |
| [Change of ingest](change-of-ingest.md) | The second home takes over within 50 ms, and the missed frames are replayed |
| *[Large keyframes of the base](base-keyframes.md)* | Halve them, and bound the frames that sharpen them |
| [Membership](membership.md) | etcd advises, and a missing member fades |
| [An overdue base](overdue-base.md) | Tiles and voices give way by what happens, not by an estimate |
| [Returns and first losses](returns-and-first-losses.md) | Ignore what an outage has held in the link, and send the first request twice |

## Room for everyone

| Entry | Decided |
|---|---|
| [Admission](admission.md) | The ingest decides once, and no relay refuses a ticket |
| [Load balancing](load-balancing.md) | Draw edges from the lighter half, migrate viewers, keep to regions |
| [CPU overload](cpu-overload.md) | Admit by the measured CPU that cannot be shed |
| [Recovering from an overload](recovery.md) | A relay says how late it is, and others wait for it |
| [Lossy paths](lossy-paths.md) | Loss is judged once for each pair of relays; freezes that were traced |
| [Deaths among overloaded relays](deaths-among-overloaded-relays.md) | Only handshakes wait for the patience; why recoveries were slow |
| [A seat is a lease](seats-as-leases.md) | Two classes of feed, and no ages |
| [A lock names its seats](seats-and-locks.md) | Numbered seats in place of clocks |
| [Runs of a call](runs-of-a-call.md) | The room is in the catalog, and no wall clock ends a run |
| [Calls in the catalog](calls-in-the-catalog.md) | Every node follows all calls, and every relay serves the API |
| [Distribution trees](distribution-trees.md) | Two trees, one below each home |
| [Joins](joins.md) | Seats by the block, and refusals without a handshake |
| [A fleet](a-fleet.md) | What hundreds of relays cost, idle and restarting |
| [Three thousand recorded calls](many-calls.md) | What a call costs, and a run on many machines |
| [One call of 100,000](an-event-of-100000.md) | A large call's relays pace all that they ask of its homes |
| [Where the time goes](where-the-time-goes.md) | That call's phases beside their limits, and why the last machines were last |
| [A million seats](a-million-seats.md) | Standbys from partners, a ledger that works in steps, and why it stays at the homes |
| [Events and usage](events-and-usage.md) | One node folds a log of relays' reports |

## Recording

| Entry | Decided |
|---|---|
| [Who counts, and who copies](recording-two-copies.md) | The camera counts two replicas at one moment; nobody coordinates repair |
| *[Replication against live video](replication-priorities.md)* | A third replica of everything, and the camera's help after a loss |
| [One bucket, one queue](one-bucket-one-queue.md) | A relay's threads share one token bucket with strict priority; saved frames go before new ones |
| [The archive](archive.md) | Relays are a write-ahead log in front of object storage |
| [Recording what the uplink carries](recording-fit.md) | The level may change, and the frames after a change carry their chains |
| [The catalog](catalog.md) | One record of what is saved, with one key of progress for each relay |
| [Its stores](catalog-stores.md) | etcd's transactions, also on an embedded database |
| [Witnesses by term](witnesses-by-term.md) | The roster says how many zones a frame needs, and each term of the store needs one witness |
| [Forgotten losses, double imports and split calls](four-last-wrong-answers.md) | Relays remember a loss, the catalog refuses a second import, and events wait for silent relays |
| [Retired takes](retired-takes.md) | The catalog keeps naming a take until it is deleted |
| [The recorder on the catalog](recorder-on-the-catalog.md) | Compare a take only when something has happened to it |
| [Reading by the catalog](reading-by-the-catalog.md) | A read owes what the catalog says |
| [Names on disk](names-on-disk.md) | Takes are named by their cameras, and old files stay where they are |
| [Receipts and zones](camera-receipts-and-zones.md) | The camera carries receipts, and keeps its homes in two zones |
| [Replay](replay.md) | A relay's feed, on the viewer's clock |
| [Replay's low level](replay-low-level.md) | Record it, and do not make it on demand |
| [Turns and seeks in a replay](replay-turns.md) | Send the focus first, and do not record the middle level |
| [The archive's requests](archive-requests.md) | Batches, receipts and uploads without a check before |
| [Storing visits](visits.md) | A take joins one visit when the catalog first has it |
| [Whole streams](whole-streams.md) | A stream has a name, is one recording, and is deleted whole |
| [The cluster's id](cluster-id.md) | A folder says whose it is |
| [Where the owner's orders last](lasting-orders.md) | Locks and ends are rebuilt with the catalog |
| [Events on two disks](events-on-two-disks.md) | Events state what is stored, call silence unheard, and outlast the catalog |
| [Events in the archive](events-in-the-archive.md) | Old events and large ledgers leave etcd, and each visit has a page |
| [Five stewards, and a watch](stewards-and-a-watch.md) | An idle relay makes two requests of etcd a second, and a few relays do the chores |
| [A full etcd](a-full-etcd.md) | It takes all writes or none, and reads stay out of its log |
| [Usage by measured time](usage-by-measured-time.md) | Reports count by when they were measured |
| [Who fills an empty catalog](founding-a-cluster.md) | Only a command, and every transaction is fenced by the cluster's id |
| [An import is an upload](an-import-is-an-upload.md) | Only frames pass between clusters, and a folder knows its own logs |
| [Which of another cluster's deletions hold](foreign-tombstones.md) | Tombstones in imported folders and logs |
| [What no survivor can know](what-no-survivor-can-know.md) | Short reads and losses that look like a sound history |
| [Silence confirms nothing](silence-confirms-nothing.md) | A ticket's outline, an untied take and an unchecked handshake admit nobody |
| [One crate for calls, rights and events](control-crate.md) | Each node has one table of calls, and dates have one type |
| [An order waits for a take's hosts](hosts-and-witnesses.md) | The catalog or five witnesses know who may be serving a call, and dead bystanders hold up nothing |
| [One wall clock](one-wall-clock.md) | Every date is the cluster's median |
| [Faults of access that no relay can tell](what-access-cannot-know.md) | Wrong admissions that look like right ones |
| [Thin links at one relay's failure](thin-links-at-a-failure.md) | What was tried against their freezes |

## The relay as a process

| Entry | Decided |
|---|---|
| [The transport](transport.md) | QUIC without its congestion control, and a fast path beside quinn |
| [What a viewer costs](relay-cost.md) | Fewer cache misses, and fewer bursts when a core is short |
| [More viewers for each core](viewers-a-core.md) | A cheaper send path, a profile-guided build, and a cheaper load driver |
| [What real pictures cost a relay](cost-of-real-pictures.md) | A faster search with the same results, and training on real pictures. A fifth is still lost |
| [What a recorded call costs](cost-of-a-recorded-call.md) | Direct writes, fewer syncs, and a recorder on several threads |
| [TCP as a main path](websocket-path.md) | WebSockets run on the shards, and the sender follows its socket |
| [One UDP port](one-udp-port.md) | Packets are steered to shards by connection ID |
| [Tokens and keys](access.md) | Shared secrets, and certificates that never need renewing |
| [Five crates, and `Params`](crates-and-params.md) | Split by role; constants that an experiment can set |
| [Gaps between bursts](gaps-between-bursts.md) | A short shard thins its bursts by degrees |

## Cameras

| Entry | Decided |
|---|---|
| [Encoding](video-encoding.md) | One OpenH264 for each track, steered from outside |
| [The ladder](picture-ladder.md) | Each track picks its own size and keyframes |
| [The grid](grids.md) | Twelve tall columns stay: finer or nested tiles gain little, and harm phones |
| [Quantisers by view](quantisers-by-view.md) | Each view's quantiser follows its own error, and each reference's what is inherited |
| [The camera's bitrate](camera-bitrate.md) | No level takes much more than the camera sent |
| [Passing the original on](passing-the-original-on.md) | A viewer with room gets a thin camera's own stream, and tiles only for joining and for falls |
| [Still footage](still-footage.md) | Chains of up to 512 frames that a take declares, and larger keyframes where they are rare |
| [AV1](av1.md) | libaom, with one reference for each frame |
| [Thin uplinks](thin-uplinks.md) | Leave out whole tracks |
| [The spool](camera-spool.md) | Frames wait on the camera's disk until two relays hold them |
| [Trials of the spool](spool-trials.md) | Its rules run on a simulated disk that crashes |
| [A backlog behind live](backlog-behind-live.md) | Earlier frames and takes go to the recorder alone |
| [One clock](one-clock.md) | One rule for timestamps, and a new take to jump over a backlog |
| [One conversion path](one-conversion-path.md) | ffmpeg only decodes |
| [FLV as Matroska](flv-as-matroska.md) | RTMP's newer codecs work with an older ffmpeg |
| [What a picture is](what-a-picture-is.md) | Only a first slice begins one; and cameras that slow down, and inputs that break off |
| [SRT on a bad link](srt-on-a-bad-link.md) | Wait for ten round trips, and hold the sender back by its flow window |
| [SRT's passphrase](srt-passphrase.md) | It is the end of the stream key |
| [Ingest](ingest.md) | Libraries for RTMP and SRT, one take across a dropout, an adaptive jitter buffer |
| [WHIP](whip.md) | No new port, true timestamps, and a sender that is told of a fall |
| [The built-in scene](built-in-scene.md) | Trace the rays once, and loop the encoded units |
| [The camera's delay](camera-delay.md) | Open without decoding twice, forgive no backlog, and keep ffmpeg's pipe for now |
| [A standby tiler](standby-tiler.md) | It decodes on spare cores, and takes over at its own present |
| [A pool of ingests](ingest-pool.md) | Offer a stream to one tiler after another |
| [One log of a stream](one-log.md) | It is kept where it is accepted until it is saved, and lent to tilers |
| [The tiler's CPU](tiler-cpu.md) | Vector scaling, and a faster loop in OpenH264 |
| [Motion by gradients](motion-by-gradients.md) | Our own motion search in OpenH264, which codes only what is worth its bits |
| [Our own H.264 encoder](own-h264-encoder.md) | Partitions, the 8x8 transform, and every choice by its bits. AV1 stays off |
| [Counting errors as they are seen](errors-as-seen.md) | Moving tiles weigh an error by its frequency and its row |
| [Encoding on demand](encoding-on-demand.md) | Levels that nobody wants rest |
| [A faster export](faster-export.md) | What makes an MP4 sooner at the same picture |

## Browsers

| Entry | Decided |
|---|---|
| [One viewer, as WebAssembly](browser-wasm.md) | No second viewer in TypeScript |
| [The player](browser-threads.md) | Three threads; decode after composing; soften seams; stretch sound |
| [Decoding ahead](decoding-ahead.md) | Pictures are decoded before they are due, and chains as they arrive |
| [What a device can decode](device-limits.md) | The viewer reports its limits, and the planner obeys |
| [Outages in a browser](browser-outages.md) | Probe by HTTP before dialling |
| [Voices while the camera is away](voices-without-a-camera.md) | Homes keep them for as long as the mark is up |
| [Talk that was late or lost](late-and-lost-talk.md) | Relays pace a burst, homes date what a take has missed, and an export names what no camera heard |
| [Notes and messages](notes-are-takes.md) | Notes as takes of a second name, and messages that each relay floods in order |
| [Talking back](room.md) | Voices and pointers as soft state, through both homes |
| [True pages](true-pages.md) | A page claims only what it has heard |

## Measuring

| Entry | Holds |
|---|---|
| [Earlier versions](earlier-versions.md) | What the first version and later ones measured |
| [The judge](judge.md) | Its own geometry, a recount, and measures for the eye |
| [Measuring the picture](footage.md) | A loop of real units, tables of error, and rivals |
| [Real pictures on any link](real-pictures-on-any-link.md) | A turn must beat an ordinary stream by 2 dB, on clips that move, lean and have noise |
| [Courses](courses.md) | Real pictures are planned two seconds ahead, by the bytes that each frame really needs |
| *[Pricing tiles by the error that they save](pricing-tiles.md)* | One rate-distortion rule chooses the levels, prefetching and urgency of real pictures |
| [The planner, the quantisers and the encoder together](sharp-together.md) | Their gains and costs on fresh seeds, and on two clips that no tuning used |
| [Where a turn's time goes](where-a-turns-time-goes.md) | Each stage beside the link's limit. Late turns follow a fall of the link, or need more bytes than it carries |
| [A budget for each viewer](a-budget-for-each-viewer.md) | A bucket that forgets after 10 s holds a viewer to its `max_mbps`, and lets a turn burst |
| [Bytes between zones](bytes-between-zones.md) | With an archive, the third replica stays in the second home's zone |
| [Browsers in the bench](browsers-in-the-bench.md) | Real browsers behind the same links and the same judge |
| [The simulator](simulator.md) | Packets without bytes, windows of time, and the link shaper |
| [The load driver](load-driver.md) | 20,000 real viewers on one machine |
| [At scale](at-scale.md) | Runs of 20,000 viewers, and on 16 to 56 relay machines |

## Looking for what is wrong

| Entry | Holds |
|---|---|
| [Random trials](random-trials.md) | What they found, and how near misses find rare freezes |
| [The promises at their limits](limits-of-the-promises.md) | The runs that set each condition, and the trials that still fail |
| [Fuzzing](fuzzing.md) | Targets, runs and findings |
| [A checker written apart from the judge](outside-check.md) | Each round of it, and a verdict on every test that was changed |
| [A check of the catalog](check-of-the-catalogs-procedures.md) | The operator's procedures, under load and faults |
| [A check of the cameras](check-of-the-cameras.md) | Odd streams, stalls and crashes |
| [A check of the room](check-of-the-room.md) | Ways back into a locked or ended call |
| [A check of the API and the recorder](check-of-the-api-and-recorder.md) | Retention, revocations and refresh frames, under faults |
| [A check of the pool and the events](check-of-the-pool-and-events.md) | Frames and bills through pauses, kills and drains |
| [A check of cameras, the room and replay](check-of-cameras-room-and-replay.md) | Odd streams through a pool, blank relays, shared links and webhooks |
| [Tests that were eased](eased-tests.md) | Which were put back, and which were as strict |
| [Tests that fixes have changed](changed-tests.md) | A second reader's verdict on each |
| [Tests that the new rules have changed](tests-changed-by-the-rules.md) | The same since fd232922, and which promises moved |
| [Tests that changed with the last fixes](tests-changed-with-the-last-fixes.md) | The same since ddf9a781, and which marks of promises say too much |
| [A check of operations and the promises](check-of-operations-and-promises.md) | The guide's procedures with an archive, zones and regions, and old bugs again |
| [A check of the records](check-of-the-records.md) | Restores, imports, bills, locks and clocks, and whole clusters under faults |
| [Recorded pipes](recorded-pipes.md) | Why a pipe is opened by the usual decoder before it is logged, and its sound is PCM |
| [A check of the input](check-of-the-input.md) | Numbered pictures through pipes, kills, drains and outages |
| [A check of whole clusters](check-of-whole-clusters.md) | What clients sent and got under load and faults, on quiet cores |
| [A check of notes, messages and Go live](check-of-notes-and-whip.md) | What clients sent and got under faults, and a verdict on the fault tests that changed since 605af8db |
| [The last check before release 0.5](last-check.md) | Standby tilers, passthrough, budgets, notes and messages under faults, and all earlier finds again |

## Bugs

[Each bug has an entry](bugs/README.md) that says how it showed, its cause, the fix and its test.

## Since 0.5

- [Events with a far catalog](a-far-catalog.md)
- [A seat has one admission](a-seat-has-one-admission.md)
- [Checks of the first fixes after 0.5](checks-after-0.5.md)
- [Deletions are decided in the catalog](deletions-are-decided-in-the-catalog.md)
- [What frames wait for, and what a disk remembers](limits-of-housekeeping-and-memory.md)
- [Links that listings make](links-that-listings-make.md)
- [One date, also before the clocks have agreed](one-date.md)
- [Shutting old programs out of the events](shutting-out-old-programs.md)
- [What settles a share](what-settles-a-share.md)
- [Where notes are listed from](where-notes-are-listed-from.md)
- [Which notes a seat has](which-notes-a-seat-has.md)
- [A prompt home](a-prompt-home.md)
- [A tracker's jumps](a-trackers-jumps.md)
- [Deletions in the stream](deletions-in-the-stream.md)
- [The first picture](first-picture.md)
- [New standbys in half a second](new-standbys.md)
- [One cadence for a level](one-cadence-for-a-level.md)
- [One catalog in force](one-catalog-in-force.md)
- [Prices for turns, for flicker, and for the planner's own CPU](prices-for-turns.md)
- [Replacing a second home that still answers](second-home-handover.md)
- [Talk at the front](talk-at-the-front.md)
- [What becomes of a picture](what-becomes-of-a-picture.md)
- [Checks of the work on speed, and of the fixes beside it](checks-of-the-work-on-speed.md)
- [Where the time goes with 3,000 viewers of the hall](three-thousand-viewers.md)
- [Where the time went, before homes deferred requests](where-the-time-went-before-deferral.md)
- [Dating frames across a camera's absence](dating-frames.md)
- [A zone's failure under admitted load](a-zone-under-admitted-load.md)
- [Keeping a large call's rush from collapsing it](a-collapse-that-cannot-last.md)
- [Proposed cures for the last short reads](cures-for-short-reads.md)
- [Full uplinks and overflowing buffers](full-uplinks-and-buffers.md)
- [Jumping over a backlog without a standstill](jumping-without-a-standstill.md)
- [Pacing a rush](pacing-a-rush.md)
- [Checks of the work on freezes and limits](checks-of-the-work-on-freezes.md)
- [The last checks after 0.5](last-checks-after-0.5.md)
- [How strict the tests are](strictness-of-the-tests.md)
- [What bills and messages cannot know](what-bills-cannot-know.md)
