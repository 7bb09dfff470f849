//! Several load drivers on several machines, running one scenario.
//!
//! One leads. It gives each of the others a slice of the cameras and viewers and the moment to
//! start, and afterwards collects their logs, or of a large call what they have found in those.
//! Nothing passes between them during the run. They do not authenticate each other, so the leader's
//! port belongs on a test network.

use std::cell::LazyCell;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use panorelay_node::clock;
use panorelay_proto::units::{Time, TimeDelta};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::part::Part;
use crate::history::{Run, ViewerLog};
use crate::judge::{JudgedShare, RunSummary, is_judged_by_its_driver};
use crate::population::Population;
use crate::scenario::Scenario;

/// How many exchanges a follower's clock offset is measured with. As in NTP, the quickest counts.
const CLOCK_SAMPLES: usize = 12;
/// How long a driver waits for another to appear or to answer.
const TIMEOUT: Duration = Duration::from_secs(120);
/// How often a driver retries while it waits for another.
const RETRY: Duration = Duration::from_millis(100);
/// The longest message between drivers: more than the logs that one machine can hold.
const MAX_MESSAGE_BYTES: u64 = 1 << 36;

/// This driver's role among the others.
#[derive(Clone, Debug, Default)]
pub enum Role {
    /// The only driver.
    #[default]
    Alone,
    /// Waits for the other drivers, runs its own slice, and judges the run.
    Lead {
        /// Where it listens for them.
        address: SocketAddr,
        /// How many drivers there are, itself included.
        drivers: usize,
    },
    /// Runs a slice for the leader at this host and port.
    Follow(String),
}

/// Every `of`-th client, from `index`.
#[derive(Clone, Copy, Debug, Serialize, serde::Deserialize)]
pub(super) struct Slice {
    pub index: usize,
    pub of: usize,
}

/// One driver's connections to the others.
pub(super) struct Drivers {
    pub slice: Slice,
    followers: Vec<TcpStream>,
    leader: Option<TcpStream>,
    /// The leader's clock less this one, as found before the run.
    offset: Offset,
}

#[derive(Clone, Copy, Default)]
struct Offset {
    ahead: TimeDelta,
    /// The offset's largest possible error: half the RTT, if all the delay is one way.
    doubt: TimeDelta,
}

impl Drivers {
    /// Waits until all the drivers have met, and checks that they have the same scenario.
    pub fn meet(role: &Role, scenario: &Scenario) -> io::Result<Self> {
        let (slice, offset) = (Slice { index: 0, of: 1 }, Offset::default());
        let mut drivers = Self { slice, followers: Vec::new(), leader: None, offset };
        let scenario = serde_json::to_string(scenario)?;
        match role {
            Role::Alone => {}
            &Role::Lead { address, drivers: count } => {
                let listener = TcpListener::bind(address)?;
                listener.set_nonblocking(true)?;
                drivers.slice.of = count;
                for index in 1..count {
                    let mut follower = persist("a driver", || Ok(listener.accept()?.0))?;
                    send(&mut follower, &(Slice { index, of: count }, &scenario))?;
                    drivers.followers.push(follower);
                }
            }
            Role::Follow(address) => {
                let mut leader = persist("the leading driver", || TcpStream::connect(address))?;
                let (slice, theirs): (Slice, String) = receive(&mut leader)?;
                if theirs != scenario {
                    return Err(io::Error::other(
                        "the leading driver has another scenario or seed",
                    ));
                }
                (drivers.slice, drivers.leader) = (slice, Some(leader));
            }
        }
        Ok(drivers)
    }

    /// Waits until all drivers are ready, and returns the start time on this process's clock. The
    /// leader chooses it.
    pub fn agree_on_start(&mut self, choose: impl FnOnce() -> Time) -> io::Result<Time> {
        if let Some(leader) = &mut self.leader {
            self.offset = ask_the_time(leader)?;
            return Ok(receive::<Time>(leader)? - self.offset.ahead);
        }
        self.followers.iter_mut().try_for_each(tell_the_time)?;
        let start = choose();
        self.followers.iter_mut().try_for_each(|follower| send(follower, &start))?;
        Ok(start)
    }

    /// Returns all drivers' results merged, on the leader. A follower sends its own, and gets none.
    pub fn gather(&mut self, population: &Population, mut part: Part) -> io::Result<Option<Part>> {
        if let Some(leader) = &mut self.leader {
            // The leader reads its followers one after another, however long their logs take.
            leader.set_read_timeout(None)?;
            let after = ask_the_time(leader)?;
            let drift = TimeDelta((after.ahead - self.offset.ahead).0.abs());
            part.clock_error = drift + after.doubt.max(self.offset.doubt);
            let is_own = |log: &mut ViewerLog| is_judged_by_its_driver(population, log.viewer());
            let own: Vec<_> = part.viewers.extract_if(.., is_own).collect();
            part.viewers.extend(own.iter().map(ViewerLog::only_notes));
            send(leader, &part)?;
            let share = receive::<RunSummary>(leader)?.judge(population, own);
            send(leader, &share)?;
            return Ok(None);
        }
        for follower in &mut self.followers {
            tell_the_time(follower)?;
            part.merge(receive(follower)?);
        }
        Ok(Some(part))
    }

    /// Has the followers judge the viewers whose logs they have kept.
    pub fn gather_shares(
        mut self,
        population: &Population,
        run: &Run,
        logs: &[ViewerLog],
    ) -> io::Result<Vec<JudgedShare>> {
        let summary = LazyCell::new(|| RunSummary::new(population, run, logs));
        self.followers.iter_mut().try_for_each(|follower| send(follower, &*summary))?;
        self.followers.iter_mut().map(receive).collect()
    }
}

fn persist(
    whom: &str,
    mut attempt: impl FnMut() -> io::Result<TcpStream>,
) -> io::Result<TcpStream> {
    let give_up = std::time::Instant::now() + TIMEOUT;
    let stream = loop {
        match attempt() {
            Ok(stream) => break stream,
            Err(_) if std::time::Instant::now() < give_up => std::thread::sleep(RETRY),
            Err(error) => return Err(io::Error::other(format!("no word from {whom}: {error}"))),
        }
    };
    stream.set_nonblocking(false)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    Ok(stream)
}

fn ask_the_time(leader: &mut TcpStream) -> io::Result<Offset> {
    let mut best = Offset { ahead: TimeDelta::ZERO, doubt: Time::NEVER - Time(0) };
    for _ in 0..CLOCK_SAMPLES {
        let asked = clock::now();
        send(leader, &())?;
        let theirs: Time = receive(leader)?;
        let doubt = (clock::now() - asked) * 0.5;
        if doubt < best.doubt {
            best = Offset { ahead: theirs - (asked + doubt), doubt };
        }
    }
    Ok(best)
}

fn tell_the_time(follower: &mut TcpStream) -> io::Result<()> {
    (0..CLOCK_SAMPLES).try_for_each(|_| {
        receive::<()>(follower)?;
        send(follower, &clock::now())
    })
}

fn send(stream: &mut TcpStream, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    stream.write_all(&(bytes.len() as u64).to_be_bytes())?;
    stream.write_all(&bytes)
}

fn receive<T: DeserializeOwned>(stream: &mut TcpStream) -> io::Result<T> {
    let lost = |error| io::Error::other(format!("lost touch with another driver: {error}"));
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    stream.read_exact(&mut length).map_err(lost)?;
    let length = u64::from_be_bytes(length).min(MAX_MESSAGE_BYTES);
    stream.take(length).read_to_end(&mut bytes).map_err(lost)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::CameraLog;

    #[test]
    fn drivers_take_distinct_slices_start_together_and_pool_their_logs() {
        let address: SocketAddr =
            ([127, 0, 0, 1], panorelay_node::ports::reserve(1).unwrap()).into();
        let scenario = Scenario::parse("name = 'x'\nduration_s = 9\n[[calls]]").unwrap();
        let population = Population::new(scenario.clone(), None).unwrap();
        let drive = |role| {
            let mut drivers = Drivers::meet(&role, &scenario).unwrap();
            let start = drivers.agree_on_start(|| Time(7_000_000)).unwrap();
            // One process has one clock, so the true offset is zero.
            assert!((start - Time(7_000_000)).0.abs() <= drivers.offset.doubt.0 + 1);
            let cameras = vec![CameraLog { call: drivers.slice.index, ..CameraLog::default() }];
            let whole =
                drivers.gather(&population, Part { cameras, ..Part::default() }).unwrap()?;
            let shares = drivers.gather_shares(&population, &Run::new(&population, ""), &[]);
            assert_eq!(shares.unwrap().len(), 2);
            Some(whole)
        };
        let whole = std::thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| assert!(drive(Role::Follow(address.to_string())).is_none()));
            }
            drive(Role::Lead { address, drivers: 3 }).unwrap()
        });
        assert_eq!(whole.cameras.iter().map(|log| log.call).collect::<Vec<_>>(), [0, 1, 2]);
    }
}
