//! Holds the link shaper against the kernel's `tbf`, packet by packet.
//!
//! Packets cross a veth pair through `tbf` to an echo in another network namespace. The moments at
//! which they were sent are then replayed through the lab's link. As root:
//!
//! ```sh
//! cargo build --release -p panorelay-lab --example tbf && unshare -n target/release/examples/tbf
//! ```

use std::io;
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use panorelay_lab::histogram::Histogram;
use panorelay_lab::link::{Curve, Link};
use panorelay_proto::units::{Rate, Time, TimeDelta};

const ECHO: &str = "10.99.0.2:9000";
const BACK: &str = "10.99.0.1:9000";
/// One socket's own buffer would fill, and hold the sender back, before the link's did.
const SOCKETS: usize = 32;
const PAYLOAD: usize = 1200;
/// `tbf` counts the Ethernet header too.
const ETHERNET: usize = 14;
const BUFFER_MS: u32 = 200;
/// The link's rate in each second.
const MBPS: [u32; 6] = [25, 10, 3, 3, 8, 25];
/// 12 Mbit/s, in a burst for each frame.
const BURST: u32 = 40;
const FRAME: Duration = Duration::from_micros(33_333);
const FRAMES_A_SECOND: u32 = 30;

fn main() -> io::Result<()> {
    if std::env::args().nth(1).is_some() {
        return echo();
    }
    let mut echo = Command::new("unshare");
    let mut echo = echo.arg("-n").arg(std::env::current_exe()?).arg("echo").spawn()?;
    let outcome = join(echo.id()).and_then(|()| compare());
    echo.kill()?;
    outcome
}

fn shell(script: &str) -> io::Result<()> {
    let status = Command::new("sh").args(["-ec", script]).stdin(Stdio::null()).status()?;
    status.success().then_some(()).ok_or_else(|| io::Error::other(format!("failed: {script}")))
}

fn join(echo: u32) -> io::Result<()> {
    shell(&format!(
        "sleep 0.3; ip link add near type veth peer far netns {echo}
         ip address add 10.99.0.1/24 dev near; ip link set near up
         nsenter -n -t {echo} sh -c 'ip address add 10.99.0.2/24 dev far; ip link set far up'; sleep 2"
    ))
}

fn echo() -> io::Result<()> {
    let (socket, mut packet) = (UdpSocket::bind("0.0.0.0:9000")?, [0; PAYLOAD]);
    loop {
        socket.recv(&mut packet)?;
        socket.send_to(&packet[..4], BACK)?;
    }
}

/// When each packet was sent and when each came back, and the rates as they were set.
type Trial = (Vec<Time>, Vec<Option<Time>>, Vec<(Time, Rate)>);

fn try_kernel() -> io::Result<Trial> {
    let (socket, start) = (UdpSocket::bind(BACK)?, Instant::now());
    let now = || Time(start.elapsed().as_micros() as i64);
    let sockets =
        (0..SOCKETS).map(|_| UdpSocket::bind("0.0.0.0:0")).collect::<io::Result<Vec<_>>>()?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    let (mut sent, mut rates) = (Vec::new(), Vec::new());
    let mut back = vec![None; MBPS.len() * (FRAMES_A_SECOND * BURST) as usize];
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut number = [0; 4];
            while socket.recv(&mut number).is_ok() {
                back[u32::from_le_bytes(number) as usize] = Some(now());
            }
        });
        for frame in 0..MBPS.len() as u32 * FRAMES_A_SECOND {
            if frame % FRAMES_A_SECOND == 0 {
                let mbps = MBPS[(frame / FRAMES_A_SECOND) as usize];
                let limit = mbps * BUFFER_MS * 125;
                shell(&format!(
                    "tc qdisc replace dev near root tbf rate {mbps}mbit burst 1600 limit {limit}"
                ))?;
                rates.push((now(), Rate::mbps(mbps.into())));
            }
            std::thread::sleep((FRAME * (frame + 1)).saturating_sub(start.elapsed()));
            for _ in 0..BURST {
                let mut packet = [0; PAYLOAD];
                packet[..4].copy_from_slice(&(sent.len() as u32).to_le_bytes());
                sent.push(now());
                sockets[sent.len() % SOCKETS].send_to(&packet, ECHO)?;
            }
        }
        io::Result::Ok(())
    })?;
    Ok((sent, back, rates))
}

fn compare() -> io::Result<()> {
    let (sent, kernel, rates) = try_kernel()?;
    let (rtt, jitter, buffer) = (TimeDelta::ZERO, TimeDelta::ZERO, TimeDelta::ms(BUFFER_MS.into()));
    let rate = Curve::Steps(rates.into());
    let mut shaper = Link { rate, rtt, jitter, buffer, ..Link::default() }.forward();
    let ours: Vec<_> = sent.iter().map(|&at| shaper.send(at, PAYLOAD + ETHERNET).ok()).collect();
    println!("Mbit/s  delivered: tbf, shaper   median delay in ms: tbf, shaper   p99: tbf, shaper");
    let packets = (FRAMES_A_SECOND * BURST) as usize;
    for (second, mbps) in MBPS.iter().enumerate() {
        let [tbf, shaper] = [&kernel, &ours].map(|arrivals| {
            let mut delays = Histogram::default();
            let fates = sent.iter().zip(arrivals).skip(second * packets).take(packets);
            fates
                .filter_map(|(&sent, &came)| Some(came? - sent))
                .for_each(|delay| delays.record(delay));
            (delays.count(), delays.percentile(50).as_ms(), delays.percentile(99).as_ms())
        });
        println!(
            "{mbps:6} {:15} {:7} {:25.1} {:7.1} {:10.1} {:7.1}",
            tbf.0, shaper.0, tbf.1, shaper.1, tbf.2, shaper.2
        );
    }
    Ok(())
}
