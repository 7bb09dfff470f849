//! A real viewer that plays a recording, and checks every picture that it is shown.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use panorelay_client::playout::Picture;
use panorelay_client::viewer::replay::{Command, Position, ReplayEvent};
use panorelay_client::viewer::{Config, Output, Viewer};
use panorelay_node::clock;
use panorelay_node::local::LocalCluster;
use panorelay_node::runner::{Runner, Running};
use panorelay_node::tls::Trust;
use panorelay_proto::access::Ticket;
use panorelay_proto::recording::FrameSet;
use panorelay_proto::replay::{Outline, Subject};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::{Frame, Level, TakeId, Track, Unit, UnitId};

use crate::live_call::TIMEOUT;

pub struct Playback {
    viewer: Running<Viewer>,
    outputs: mpsc::Receiver<Output>,
    /// What has come since the last seek.
    pub units: BTreeMap<UnitId, Unit>,
    shown: Option<Frame>,
    pub outline: Option<Outline>,
}

impl Playback {
    pub fn start(cluster: &LocalCluster, call: &str, subject: Subject, token: &str) -> Self {
        Self::with(
            Config::new(cluster.entries(), call.parse().unwrap(), token.into(), 1),
            subject,
            None,
        )
    }

    /// Goes back in a live call as the viewer who has had this ticket.
    pub fn come_back(cluster: &LocalCluster, call: &str, token: &str, ticket: Ticket) -> Self {
        let config = Config::new(cluster.entries(), call.parse().unwrap(), token.into(), 1);
        Self::with(config, Subject::Live, Some(ticket))
    }

    /// Leaves, with its latest ticket.
    pub fn leave(self) -> Ticket {
        self.viewer.ask(|_, viewer, _| viewer.memory().0.cloned()).unwrap().unwrap()
    }

    /// Plays from one relay alone, whichever it would be assigned.
    pub fn from_relay(cluster: &LocalCluster, relay: usize, call: &str, id: TakeId) -> Self {
        let config =
            Config::new(vec![cluster.entries()[relay]], call.parse().unwrap(), String::new(), 1);
        Self::with(
            Config { standby: false, ..config },
            Subject::Recording(id),
            Some(Ticket(String::new())),
        )
    }

    fn with(config: Config, subject: Subject, ticket: Option<Ticket>) -> Self {
        let (entry, (sender, outputs)) = (config.entries[0], mpsc::channel());
        let mut viewer = Viewer::new(clock::now(), config);
        viewer.play_recording(subject);
        viewer.recall(ticket, &[]);
        let runner = Runner::client(entry.into(), Trust::loopback(), viewer).unwrap();
        let viewer = runner.spawn("viewer", move |_, viewer, _| {
            viewer.outputs().for_each(|output| drop(sender.send(output)))
        });
        Self {
            viewer: viewer.unwrap(),
            outputs,
            units: BTreeMap::new(),
            shown: None,
            outline: None,
        }
    }

    pub fn control(&self, command: Command) {
        self.viewer.act(move |now, viewer, _| viewer.control(now, command)).unwrap();
    }

    /// Its edge, once it has a standby too.
    pub fn edge(&self) -> usize {
        let mut relays = [None; 2];
        crate::live_call::eventually("it has two relays", || {
            relays = self.viewer.ask(|_, viewer, _| viewer.relays()).unwrap();
            relays.iter().all(Option::is_some)
        });
        relays[0].unwrap().1.0 as usize
    }

    #[track_caller]
    pub fn until<T>(&mut self, mut pick: impl FnMut(Output) -> Option<T>) -> T {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let left = deadline.checked_duration_since(Instant::now()).expect("it did not happen");
            let output = self.outputs.recv_timeout(left).expect("it did not happen");
            self.check(&output);
            if let Some(picked) = pick(output) {
                return picked;
            }
        }
    }

    /// Promise 2: between two seeks frames never go back, and none is shown without its chains.
    fn check(&mut self, output: &Output) {
        match output {
            Output::Take(_) => (self.units, self.shown) = (BTreeMap::new(), None),
            Output::Unit(unit) => _ = self.units.insert(unit.header.id(), unit.clone()),
            Output::Replay(ReplayEvent::Outline(outline)) => self.outline = Some(outline.clone()),
            &Output::Picture(Picture { frame, ref levels, .. }) => {
                assert!(self.shown.replace(frame) <= Some(frame), "it goes back to {frame}");
                let tiles = self.outline.as_ref().unwrap().takes[0].take.layout.tiles();
                let tracks =
                    tiles.zip(levels).filter_map(|(tile, level)| Some(Track::of(tile, (*level)?)));
                for track in tracks.chain([Track::BASE]) {
                    let parent =
                        |&frame: &Frame| self.units[&UnitId { track, frame }].header.parent;
                    std::iter::successors(Some(frame), parent).for_each(drop);
                }
            }
            _ => {}
        }
    }

    #[track_caller]
    pub fn outline(&mut self) -> Outline {
        self.until(|output| match output {
            Output::Replay(ReplayEvent::Outline(it)) if !it.takes.is_empty() => Some(it),
            _ => None,
        })
    }

    /// The frames of the first take that it may play, once they reach beyond this one.
    #[track_caller]
    pub fn playable_beyond(&mut self, frame: Frame) -> FrameSet {
        loop {
            let saved = self.outline().takes.swap_remove(0).saved;
            if saved.end() > frame {
                return saved;
            }
        }
    }

    #[track_caller]
    pub fn position(&mut self, holds: impl Fn(&Position) -> bool) -> Position {
        self.until(|output| match output {
            Output::Replay(ReplayEvent::Position(it)) if holds(&it) => Some(it),
            _ => None,
        })
    }

    #[track_caller]
    pub fn picture(&mut self, holds: impl Fn(&Picture) -> bool) -> Picture {
        self.until(
            |output| if let Output::Picture(it) = output { Some(it).filter(&holds) } else { None },
        )
    }

    /// Seeks, and returns whether that frame is shown within two seconds.
    pub fn finds_soon(&mut self, take: TakeId, frame: Frame) -> bool {
        self.control(Command::Seek(take, frame));
        std::thread::sleep(Duration::from_secs(2));
        Vec::from_iter(self.outputs.try_iter()).iter().for_each(|output| self.check(output));
        self.shown == Some(frame)
    }

    /// Turns, and waits until the tile there is shown at the top level. Returns that picture's frame.
    #[track_caller]
    pub fn sharp_at(&mut self, yaw_deg: f32) -> Frame {
        let gaze = Gaze::new(yaw_deg, 10.0);
        self.viewer.act(move |now, viewer, _| viewer.look(now, gaze)).unwrap();
        let tile = self.outline.as_ref().unwrap().takes[0].take.layout.tile_at(gaze.direction());
        self.picture(|it| it.levels[tile.index()] == Some(Level::Top)).frame
    }

    #[track_caller]
    pub fn refusal(&mut self) -> String {
        self.until(|output| match output {
            Output::Refused(it) | Output::Dropped(it) => Some(it.detail),
            _ => None,
        })
    }

    /// Plays a recording's first take to its end. Its units must be just as they are `stored`.
    pub fn assert_plays(cluster: &LocalCluster, call: &str, stored: &[Unit]) {
        let id = stored[0].header.take;
        let mut playback = Self::start(cluster, call, Subject::Recording(id), "");
        let saved = playback.outline().takes[0].saved.clone();
        playback.control(Command::Seek(id, 0));
        playback.picture(|it| it.frame + 1 == saved.end());
        for (id, unit) in &playback.units {
            let original = stored.iter().find(|it| it.header.id() == *id).unwrap();
            assert_eq!(
                (&unit.bytes, unit.header.parent),
                (&original.bytes, original.header.parent)
            );
        }
    }
}
