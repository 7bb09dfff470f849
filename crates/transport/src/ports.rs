//! Free ports that stay free while the child process that uses them is down.
//!
//! A port that the kernel chose goes back to its pool when the child ends, and any socket of the
//! machine may have it before the child is restarted. These ports lie below that pool. Processes
//! that choose among them keep out of each other's way by binding a second port as a lock on each.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

/// Their locks follow them, and end below the ephemeral ports, which Linux starts at 32768.
const PORTS: Range<u16> = 12_000..22_000;

/// Reserves consecutive ports, for TCP and UDP, until this process ends. Returns the first.
pub fn reserve(count: u16) -> io::Result<u16> {
    let attempts = (0..PORTS.len()).map(|_| fastrand::u16(PORTS.start..PORTS.end - count));
    for first in attempts {
        if let Ok(locks) = (first..first + count).map(lock).collect::<io::Result<Vec<_>>>() {
            std::mem::forget(locks);
            return Ok(first);
        }
    }
    Err(io::Error::other(format!("found no {count} free ports in {PORTS:?}")))
}

fn lock(port: u16) -> io::Result<UdpSocket> {
    let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + (PORTS.end - PORTS.start)))?;
    UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))?;
    TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))?;
    Ok(lock)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_port_is_never_reserved_twice_although_nobody_has_bound_it() {
        let firsts = (0..150).map(|_| reserve(4).unwrap());
        let ports: BTreeSet<_> = firsts.flat_map(|first| first..first + 4).collect();
        assert_eq!(ports.len(), 600);
        for port in ports {
            UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        }
    }
}
