//! Has TCP pass media on as it is written, and reads what TCP has held back.
//!
//! A feed's own congestion control decides what is sent, as on QUIC. A second controller below it would only
//! keep a queue that cannot be reordered or dropped. So the socket gets BBR, which takes random loss for no
//! sign of congestion, and that is kept in its first phase. There it allows about three times the measured rate,
//! and never pauses to measure the round trip. See journal/websocket-path.md.

use std::os::fd::AsFd;

use panorelay_proto::machine::StreamState;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use socket2::SockRef;

use super::system;

/// BBR pauses for 200 ms once its least round trip is 10 s old.
const RESTART_AFTER: TimeDelta = TimeDelta::ms(5000);
/// The kernel is asked again after this long, once so much has been written, or while it has a backlog.
const REVIEW_INTERVAL: TimeDelta = TimeDelta::ms(100);
const REVIEW_BYTES: usize = 6000;

/// What is remembered of the congestion controller of one socket.
pub struct Congestion {
    has_bbr: bool,
    started: Time,
    review_at: Time,
    written_bytes: usize,
    /// It falls only once BBR has left its first phase.
    pacing_rate: Rate,
}

impl Congestion {
    /// Prepares a socket for media.
    pub fn new(now: Time, socket: &impl AsFd) -> Self {
        let (has_bbr, pacing_rate) = (system::prepare(&socket.into()), Rate::ZERO);
        Self { has_bbr, started: now, review_at: now, written_bytes: 0, pacing_rate }
    }

    /// Notes that the socket has been given so much.
    pub fn on_written(&mut self, bytes: usize) {
        self.written_bytes += bytes;
    }

    /// Returns the socket's state, if it is time to read that. To be called whenever its peer is heard.
    pub fn review(&mut self, now: Time, socket: &impl AsFd) -> Option<StreamState> {
        if now < self.review_at && self.written_bytes < REVIEW_BYTES {
            return None;
        }
        let socket = SockRef::from(socket);
        let info = system::info(&socket)?;
        let is_due = info.pacing_rate < self.pacing_rate || now - self.started > RESTART_AFTER;
        self.pacing_rate = self.pacing_rate.max(info.pacing_rate);
        // A new controller would not restore the window that a loss has closed, and would rush a backlog out.
        if self.has_bbr && is_due && !info.is_recovering && info.unsent_bytes == 0 {
            *self = Self::new(now, &*socket);
        }
        // Outside a repair, a viewer's own reports tell of the queue sooner than TCP's smoothed round trip.
        let queue = if info.is_recovering { info.queue } else { TimeDelta::ZERO };
        let backlog = queue + info.delivery_rate.time_for(info.unsent_bytes);
        self.review_at =
            if info.is_recovering || info.unsent_bytes > 0 { now } else { now + REVIEW_INTERVAL };
        self.written_bytes = 0;
        Some(StreamState { backlog, held: info.held })
    }
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_socket_tells_what_it_holds_back_and_has_bbr_anew_before_that_would_pause() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut tcp = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        tcp.set_nonblocking(true).unwrap();
        SockRef::from(&tcp).set_tcp_congestion(b"reno").unwrap();
        let (mut congestion, later) = (Congestion::new(Time(0), &tcp), Time(9_000_000));
        assert_eq!(congestion.review(later, &tcp).unwrap().backlog, TimeDelta::ZERO);
        let has_bbr = SockRef::from(&tcp).tcp_congestion().unwrap().starts_with(b"bbr");
        assert_eq!((congestion.has_bbr, congestion.started == later), (has_bbr, has_bbr));
        while tcp.write(&[0; 10_000]).is_ok() {}
        assert!(
            congestion.review(later + REVIEW_INTERVAL, &tcp).unwrap().backlog > TimeDelta::ZERO
        );
    }
}
