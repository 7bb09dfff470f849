//! Runs a viewer on what a browser hands in.

use panorelay_client::viewer::{self, Config, Discovery, RoomEvent, Viewer};
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::Endpoint;
use panorelay_proto::replay;
use panorelay_proto::room::{CallMarks, Voice};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::{Header, Level};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Limits, Message, Stop, small_json};
use serde::Deserialize;

use crate::boundary::{Input, Invitation, Look, Memory, Outbox, Output, Relay, RoomInput, Status};
use crate::snapshot::SnapshotReceiver;
use crate::status::StatusTracker;

/// How often the page is told about the link.
const LINK_INTERVAL: TimeDelta = TimeDelta::ms(250);
/// The edge is asked for its bandwidth estimate this long after its last answer.
const GAUGE_INTERVAL: TimeDelta = TimeDelta::ms(400);
/// A page that is hidden, or busy, sends no gaze. After this long its head counts as at rest.
const LOOK_TIMEOUT: TimeDelta = TimeDelta::ms(100);
/// A picture that is due waits for its last tiles, and then for a redraw.
const RENDER_DELAY: TimeDelta = TimeDelta::ms(20);

/// One viewer in one browser. It does nothing until [`Input::Join`].
#[derive(Default)]
pub struct Session {
    /// What the browser has yet to read.
    pub outbox: Outbox,
    viewer: Option<Viewer>,
    now: Time,
    /// The latest sample of the head, and when it was taken.
    gaze: Gaze,
    gaze_at: Time,
    wants_video: bool,
    tracker: StatusTracker,
    /// What the page was last told.
    status: Status,
    marks: CallMarks,
    link_at: Time,
    /// The edge's latest bandwidth estimate.
    estimate: Rate,
    uplink: Option<UplinkSummary>,
    gauge_at: Time,
    /// The connection on which an estimate has been asked for, and has not come.
    gauging: Option<ConnId>,
    snapshot: Option<SnapshotReceiver>,
    /// What the page was last given to keep.
    memory: Memory,
}

/// The answer to `GET /entry`.
#[derive(Default, Deserialize)]
struct Entry {
    endpoints: Vec<Endpoint>,
}

impl Session {
    /// Takes in the JSON of an [`Input`]. Its values come from the embedding page, and may be bad.
    pub fn on_json(&mut self, now: Time, json: &[u8]) {
        match small_json::from_slice(json) {
            Some(input) => self.on_input(now, input),
            None => self.outbox.push(&Output::BadInput, &[]),
        }
    }

    /// Takes in anything but the bytes that arrive.
    pub fn on_input(&mut self, now: Time, input: Input) {
        let now = self.advance(now);
        match (input, &mut self.viewer) {
            (Input::Join(invitation), _) => self.join(&invitation),
            (Input::Opened(conn, traits), _) => {
                let connection = self.outbox.connections.entry(ConnId(conn));
                connection.and_modify(|it| it.traits = traits);
                self.handle(ConnId(conn), Event::Opened)
            }
            (Input::Closed(conn), _) => self.handle(ConnId(conn), Event::Closed),
            (Input::Look(look), _) => self.look(&look),
            (Input::Snapshot(request), _) => self.snapshot = Some(SnapshotReceiver::new(request)),
            (Input::Wake, _) => self.wake(),
            (Input::StepOut, Some(viewer)) => viewer.step_out(&mut self.outbox),
            (Input::Leave, Some(viewer)) => viewer.leave(&mut self.outbox),
            (Input::Probed { probe, body }, Some(viewer)) => {
                let entry: Entry = small_json::from_slice(body.as_bytes()).unwrap_or_default();
                viewer.on_probe_answer(now, probe, &entry.endpoints);
            }
            (Input::Turned(sharp_ms), Some(viewer)) => {
                viewer.turned(TimeDelta::secs(sharp_ms / 1e3))
            }
            (Input::Room(input), Some(viewer)) => match input {
                RoomInput::Presence(presence) => viewer.set_presence(presence),
                RoomInput::Voice { index, packet } => {
                    viewer.speak(index, packet.into(), &mut self.outbox)
                }
                RoomInput::Say(draft) => viewer.say(now, draft),
                RoomInput::Point(spot) => viewer.point(spot.into(), &mut self.outbox),
                RoomInput::LookHere(spot) => viewer.look_here(now, spot.into(), &mut self.outbox),
                RoomInput::Lock(locked) => viewer.lock(locked, &mut self.outbox),
                RoomInput::End => viewer.end_call(&mut self.outbox),
                RoomInput::FindSeats(query) => viewer.find_seats(query),
                RoomInput::Rule { participant, ruling } => {
                    viewer.rule(participant, ruling, &mut self.outbox)
                }
            },
            (Input::Replay(command), Some(viewer)) if replay::IS_BUILT => {
                viewer.control(now, command)
            }
            (Input::Replay(_), _) | (_, None) => {}
        }
        self.publish();
    }

    /// Takes in the next bytes of a connection's stream. A malformed message closes the connection.
    pub fn on_stream(&mut self, now: Time, conn: ConnId, mut bytes: &[u8]) {
        self.advance(now);
        while let Some(connection) = self.outbox.connections.get_mut(&conn) {
            connection.unread.extend_from_slice(std::mem::take(&mut bytes));
            match Message::decode(&connection.unread) {
                Ok(None) => break,
                Ok(Some((message, len))) => {
                    connection.unread.drain(..len);
                    self.on_message(conn, message);
                }
                Err(_) => self.handle(conn, Event::Closed),
            }
        }
        self.publish();
    }

    /// Takes in a datagram. A malformed one closes its connection.
    pub fn on_datagram(&mut self, now: Time, conn: ConnId, bytes: &[u8]) {
        self.advance(now);
        self.handle(conn, Datagram::decode(bytes).map_or(Event::Closed, Event::Datagram));
        self.publish();
    }

    /// When [`Input::Wake`] is next needed. Any call may change it.
    pub fn deadline(&self) -> Time {
        self.viewer.as_ref().map_or(Time::NEVER, Viewer::deadline)
    }

    /// Moves the clock on, and never back.
    fn advance(&mut self, now: Time) -> Time {
        self.now = self.now.max(now);
        self.now
    }

    fn join(&mut self, invitation: &Invitation) {
        let Ok(call) = invitation.call.parse() else {
            return self.outbox.push(&Output::Status { status: Status::Denied, cause: None }, &[]);
        };
        let mut config = Config::new(Vec::new(), call, invitation.token.clone(), invitation.seed);
        config.discovery = Discovery::Probe { secure: invitation.secure };
        config.video = invitation.video;
        self.wants_video = invitation.video;
        config.delay = invitation.delay;
        config.max_kbps = invitation.max_kbps;
        config.render_delay = RENDER_DELAY;
        let Memory { ticket, endpoints } = &invitation.memory;
        let viewer = self.viewer.insert(Viewer::new(self.now, config));
        viewer.recall(ticket.clone(), endpoints);
        if let Some(subject) = invitation.replay.filter(|_| replay::IS_BUILT) {
            viewer.play_recording(subject);
        }
        self.tracker = StatusTracker::new(self.now);
    }

    fn look(&mut self, look: &Look) {
        let Some(viewer) = &mut self.viewer else { return };
        let limits = Limits {
            decoders: look.limits.decoders as u8,
            levels: look.limits.levels as u8,
            takes_original: look.limits.original > 0.0,
            pixels_per_deg: look.limits.pixels_per_deg,
        };
        viewer.set_view(look.fov.map(|fov| fov.ceil().clamp(1.0, 179.0) as u8), limits);
        self.gaze = look.gaze.into();
        self.gaze_at = look.at.clamp(self.gaze_at, self.now);
        viewer.expect_stop(look.stop.as_ref().map(|stop| Stop {
            gaze: stop.gaze.into(),
            at: self.gaze_at + TimeDelta::secs(stop.in_ms / 1e3),
        }));
        viewer.look(self.gaze_at, self.gaze);
    }

    fn wake(&mut self) {
        let Some(viewer) = &mut self.viewer else { return };
        if self.now - self.gaze_at > LOOK_TIMEOUT {
            self.gaze_at = self.now;
            viewer.expect_stop(None);
            viewer.look(self.now, self.gaze);
        }
        viewer.wake(self.now, &mut self.outbox);
        if self.now >= self.link_at {
            self.link_at = self.now + LINK_INTERVAL;
            self.publish_link();
        }
    }

    fn on_message(&mut self, conn: ConnId, message: Message) {
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.on_message(self.now, conn, &message, &mut self.outbox);
            self.snapshot.take_if(|snapshot| snapshot.is_done());
        }
        if let Message::Estimate { rate } = message {
            self.estimate = rate;
            self.gauge_at = self.now + GAUGE_INTERVAL;
            self.gauging = None;
        }
        self.handle(conn, Event::Message(message));
    }

    fn handle(&mut self, conn: ConnId, event: Event<'_>) {
        if !self.outbox.connections.contains_key(&conn) {
            return;
        }
        match event {
            Event::Closed => self.outbox.close(conn),
            _ => self.tracker.on_heard(self.now),
        }
        if let Some(viewer) = &mut self.viewer {
            viewer.handle(self.now, conn, event, &mut self.outbox);
        }
    }

    /// Tells the page which relays are in use, and asks the edge how fast the link is.
    fn publish_link(&mut self) {
        let Some(viewer) = &mut self.viewer else { return };
        let (ticket, endpoints) = viewer.memory();
        if (ticket, endpoints) != (self.memory.ticket.as_ref(), &self.memory.endpoints) {
            self.memory = Memory { ticket: ticket.cloned(), endpoints: endpoints.to_vec() };
            self.outbox.push(&Output::Memory { memory: &self.memory }, &[]);
        }
        let paths = viewer.relays();
        if let [Some((edge, _)), _] = paths
            && self.now >= self.gauge_at
            && self.gauging != Some(edge)
            && viewer.may_send(self.now, edge)
        {
            self.gauging = Some(edge);
            self.outbox.send(edge, Message::Gauge);
        }
        let [relay, standby] = paths.map(|path| {
            let (conn, id) = path?;
            Some(Relay { id, address: self.outbox.connections.get(&conn)?.address })
        });
        let rate = if relay.is_some() { self.estimate } else { Rate::ZERO };
        self.outbox.push(&Output::Link { relay, standby, rate, uplink: self.uplink.as_ref() }, &[]);
    }

    /// Passes the viewer's outputs on.
    fn publish(&mut self) {
        let Some(viewer) = &mut self.viewer else { return };
        if std::mem::replace(&mut self.marks, viewer.marks()) != viewer.marks() {
            self.outbox.push(&Output::Call(self.marks), &[]);
        }
        for output in viewer.outputs() {
            if matches!(output, viewer::Output::Take(_)) && self.tracker.was_away(self.now) {
                self.outbox.push(&Output::Missed, &[]);
            }
            self.tracker.note(self.now, &output);
            match output {
                viewer::Output::Take(take) => self.outbox.push(&Output::Take((&take).into()), &[]),
                viewer::Output::Unit(unit) => {
                    let Header { track, frame, parent, .. } = unit.header;
                    self.outbox.push(&Output::Unit { track, frame, parent }, &unit.bytes);
                }
                viewer::Output::Picture(picture) => {
                    let levels = picture.levels.iter().map(|it| it.map(Level::index)).collect();
                    self.outbox.push(&Output::Picture { frame: picture.frame, levels }, &[]);
                }
                viewer::Output::Room(RoomEvent::Changed(view)) => {
                    self.outbox.push(&Output::Room { view: &view }, &[])
                }
                viewer::Output::Room(RoomEvent::Voice(Voice { from, index, packet })) => {
                    self.outbox.push(&Output::Voice { from, index }, &packet)
                }
                viewer::Output::Room(RoomEvent::Pointer(from, spot)) => {
                    self.outbox.push(&Output::Pointer { from, spot: spot.into() }, &[])
                }
                viewer::Output::Room(RoomEvent::LookHere(from, spot)) => {
                    self.outbox.push(&Output::LookHere { from, spot: spot.into() }, &[])
                }
                viewer::Output::Room(RoomEvent::Post(json)) => {
                    self.outbox.push(&Output::Post, json.as_bytes())
                }
                viewer::Output::Room(RoomEvent::Said(failure)) => {
                    self.outbox.push(&Output::Said, failure.unwrap_or_default().as_bytes())
                }
                viewer::Output::Room(RoomEvent::Seats(page)) => {
                    self.outbox.push(&Output::Seats { page: &page }, &[])
                }
                viewer::Output::Replay(event) if replay::IS_BUILT => {
                    self.outbox.push(&Output::Replay { event: &event }, &[])
                }
                viewer::Output::Uplink(uplink) => self.uplink = Some(uplink),
                _ => {}
            }
        }
        if let Some(snapshot) = &mut self.snapshot
            && let [Some((edge, _)), _] = viewer.relays()
            && !snapshot.is_asked_of(edge)
            && viewer.may_send(self.now, edge)
        {
            snapshot.ask(edge, &mut self.outbox);
        }
        if !self.wants_video && viewer.is_connected() {
            self.tracker.on_connected(self.now);
        }
        let status = match self.tracker.status(self.now) {
            // A page that has come while the camera is away has had no picture to tell by.
            Status::Waiting if self.marks.interrupted => Status::Reconnecting,
            status => status,
        };
        if std::mem::replace(&mut self.status, status) != status {
            self.outbox.push(&Output::Status { status, cause: self.tracker.cause() }, &[]);
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::wire::{Report, TransportFeedback};
    use serde_json::{Value, json};

    use super::*;

    /// The outputs of one call, as the browser reads them.
    fn outputs(session: &mut Session) -> Vec<Value> {
        let (mut rest, mut parts) = (session.outbox.bytes(), Vec::new());
        while let Some((len, after)) = rest.split_first_chunk() {
            let part;
            (part, rest) = after.split_at(u32::from_le_bytes(*len) as usize);
            parts.push(part);
        }
        let outputs = parts.iter().step_by(2).map(|it| serde_json::from_slice(it).unwrap());
        let outputs = outputs.filter(|output: &Value| output["type"] != "link").collect();
        session.outbox.clear();
        outputs
    }

    fn tell(session: &mut Session, input: Value) -> Vec<Value> {
        session.on_input(Time(0), serde_json::from_value(input).unwrap());
        outputs(session)
    }

    fn invitation(call: &str) -> Value {
        json!({ "join": {
            "call": call, "token": "", "secure": false, "delay": "auto", "video": true, "seed": 1
        } })
    }

    /// A session that has sent its hello on connection 1.
    fn connected() -> Session {
        let mut session = Session::default();
        tell(&mut session, invitation("hall"));
        assert_eq!(tell(&mut session, json!("wake"))[0]["type"], "probe");
        let body = json!({ "endpoints": [{ "relay": 7, "address": "10.0.0.7:443" }] }).to_string();
        tell(&mut session, json!({ "probed": { "probe": 0, "body": body } }));
        assert_eq!(tell(&mut session, json!("wake"))[0]["endpoint"]["relay"], 7);
        assert_eq!(
            tell(&mut session, json!({ "opened": [1, { "isStream": false, "maxDatagram": 600 }] })),
            [json!({ "type": "send", "conn": 1 })]
        );
        session
    }

    #[test]
    fn a_message_may_come_in_pieces() {
        let (mut session, mut bytes) = (connected(), Vec::new());
        Message::Waiting.encode(&mut bytes);
        for byte in bytes {
            assert!(outputs(&mut session).is_empty());
            session.on_stream(Time(0), ConnId(1), &[byte]);
        }
        assert_eq!(
            outputs(&mut session),
            [json!({ "type": "status", "status": "waiting", "cause": null })]
        );
    }

    #[test]
    fn a_viewer_that_waits_for_the_camera_is_lost_while_it_hears_no_relay() {
        let (mut session, mut bytes) = (connected(), Vec::new());
        Message::Waiting.encode(&mut bytes);
        let mut status_at = |second: i64, is_heard: bool| {
            let bytes = if is_heard { &bytes[..] } else { &[] };
            session.on_stream(Time(second * 1_000_000), ConnId(1), bytes);
            session.status
        };
        assert!((0..=60).all(|second| status_at(second, true) == Status::Waiting));
        assert_eq!([69, 70].map(|at| status_at(at, false)), [Status::Waiting, Status::Lost]);
        assert_eq!(status_at(71, true), Status::Waiting);
    }

    #[test]
    fn a_report_leaves_out_its_oldest_arrivals_to_fit_the_browsers_datagrams() {
        let count = TransportFeedback::MAX_PACKETS as i64;
        let times = (0..count).map(|packet| Some(Time(packet * 9600))).collect();
        let arrivals = TransportFeedback { sent: Time(count * 9600), first: 0, times };
        let report =
            Report { arrivals, active: true, view: Default::default(), due: None, start: None };
        let mut session = connected();
        session.outbox.send_datagram(ConnId(1), Datagram::Report(report.clone()));
        let (json_len, rest) = session.outbox.bytes().split_first_chunk().unwrap();
        let bytes = &rest[u32::from_le_bytes(*json_len) as usize + 4..];
        let Ok(Datagram::Report(sent)) = Datagram::decode(bytes) else { panic!("it is no report") };
        assert!((400..=600).contains(&bytes.len()), "{} bytes", bytes.len());
        assert_eq!(sent.arrivals.times[..], report.arrivals.times[sent.arrivals.first as usize..]);
    }

    #[test]
    fn nonsense_closes_its_connection() {
        let closed = [json!({ "type": "close", "conn": 1 })];
        let mut session = connected();
        session.on_datagram(Time(0), ConnId(1), &[9]);
        assert_eq!(outputs(&mut session), closed);
        let mut session = connected();
        session.on_stream(Time(0), ConnId(1), b"\0\0\0\x01{and more");
        assert_eq!(outputs(&mut session), closed);
    }

    #[test]
    fn an_input_that_cannot_be_read_is_reported_and_has_no_effect() {
        let mut session = connected();
        for name in [r#""Ann \ud83d""#, "null"] {
            let json = format!(r#"{{"room":{{"presence":{{"name":{name}}}}}}}"#);
            session.on_json(Time(0), json.as_bytes());
            assert!(matches!(&outputs(&mut session)[..], [output] if output["type"] == "badInput"));
        }
        assert_eq!(session.outbox.connections.len(), 1);
    }

    #[test]
    fn a_name_that_no_call_can_have_is_denied_without_asking() {
        let denied = json!({ "type": "status", "status": "denied", "cause": null });
        assert_eq!(tell(&mut Session::default(), invitation("../hall")), [denied]);
    }
}
