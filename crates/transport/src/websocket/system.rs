//! What only Linux offers on a TCP socket. Other systems keep their own congestion controller, and a feed
//! goes by its viewer's reports alone.
#![allow(unsafe_code, reason = "no library that is kept up reads TCP_INFO")]

use panorelay_proto::units::{Rate, TimeDelta};
use socket2::SockRef;

/// What the kernel says of a socket.
pub struct Info {
    pub unsent_bytes: usize,
    /// The segments that have arrived behind a missing one.
    pub held: usize,
    /// By how much the round trip is longer than its least.
    pub queue: TimeDelta,
    pub delivery_rate: Rate,
    pub pacing_rate: Rate,
    pub is_recovering: bool,
}

/// Gives a socket a new BBR, and says whether the system allows that.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn prepare(socket: &SockRef<'_>) -> bool {
    /// What the kernel may hold unsent: the largest burst.
    const UNSENT_BYTES: u32 = 256 << 10;
    static WARNED: std::sync::Once = std::sync::Once::new();
    _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES);
    // Choosing the controller that a socket has already changes nothing. Reno is always allowed.
    let names = [&b"bbr"[..], b"reno", b"bbr"];
    let chosen = names.into_iter().try_for_each(|name| socket.set_tcp_congestion(name));
    let advice = "TCP's BBR is not allowed, so viewers by WebSocket are less sharp on lossy links: \
        run `modprobe tcp_bbr`, and add it to net.ipv4.tcp_allowed_congestion_control";
    chosen.inspect_err(|error| WARNED.call_once(|| tracing::warn!(%error, "{advice}"))).is_ok()
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn info(socket: &SockRef<'_>) -> Option<Info> {
    use std::os::fd::AsRawFd;
    /// A lower rate is that of a socket which has had little to send, and not its link's.
    const LEAST_RATE: Rate = Rate::mbps(0.2);
    // SAFETY: `tcp_info` has only integers, for which any bytes are valid, and the kernel writes at most
    // `len` of them. The socket is borrowed, and so open.
    let (status, info) = unsafe {
        let mut info = std::mem::zeroed::<libc::tcp_info>();
        let mut len = size_of_val(&info) as libc::socklen_t;
        let (fd, out) = (socket.as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, out, &mut len), info)
    };
    let rate = |bytes_a_second: u64| Rate::mbps(bytes_a_second as f64 * 8e-6);
    (status == 0).then(|| Info {
        held: info.tcpi_sacked as usize,
        unsent_bytes: info.tcpi_notsent_bytes as usize,
        queue: TimeDelta(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()),
        delivery_rate: rate(info.tcpi_delivery_rate).max(LEAST_RATE),
        pacing_rate: rate(info.tcpi_pacing_rate),
        is_recovering: info.tcpi_ca_state != 0,
    })
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn prepare(_: &SockRef<'_>) -> bool {
    false
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn info(_: &SockRef<'_>) -> Option<Info> {
    None
}
