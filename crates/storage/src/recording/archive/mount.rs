//! Whether an archive seems to be on another machine. A folder is taken to be on this one unless its
//! mount says otherwise.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use url::{Host, Url};

/// File systems that one server has, whose address the kernel gives.
const SERVED: [&str; 4] = ["nfs", "nfs4", "cifs", "smb3"];
/// File systems that are spread over a cluster of their own.
const SPREAD: [&str; 4] = ["ceph", "lustre", "gpfs", "beegfs"];

/// Where an archive's files are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    /// In this machine's disks or memory, for all that is known.
    Here,
    /// Elsewhere: on the server of this address, if there is only one.
    Apart(Option<IpAddr>),
}

impl Place {
    /// A folder that is on one device with the relay's recordings would be lost with them.
    pub fn of(folder: &Path, recordings: Option<&Path>) -> io::Result<Self> {
        let device = folder.metadata()?.dev();
        if recordings.map(Path::metadata).transpose()?.is_some_and(|it| it.dev() == device) {
            return Ok(Self::Here);
        }
        let mounts = match std::fs::read("/proc/self/mountinfo") {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            mounts => mounts?,
        };
        let [major, minor] = [rustix::fs::major, rustix::fs::minor].map(|part| part(device as _));
        Self::among(&String::from_utf8_lossy(&mounts), &format!("{major}:{minor}"))
    }

    /// Where the server of a bucket is, as far as its URL shows.
    pub fn of_endpoint(endpoint: &str) -> Self {
        let server = match Url::parse(endpoint).as_ref().ok().and_then(Url::host) {
            Some(Host::Ipv4(address)) => IpAddr::from(address),
            Some(Host::Ipv6(address)) => IpAddr::from(address).to_canonical(),
            Some(Host::Domain("localhost")) | None => return Self::Here,
            Some(Host::Domain(_)) => return Self::Apart(None),
        };
        if is_own(server).unwrap_or(true) { Self::Here } else { Self::Apart(Some(server)) }
    }

    fn among(mounts: &str, device: &str) -> io::Result<Self> {
        let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(device));
        let mut fields = mount.and_then(|it| it.split_once(" - ")).unwrap_or_default().1.split(' ');
        let (kind, options) =
            (fields.next().unwrap_or_default(), fields.nth(1).unwrap_or_default());
        let server = options.split(',').find_map(|it| it.strip_prefix("addr=")?.parse().ok());
        Ok(match server {
            _ if SPREAD.contains(&kind) => Self::Apart(None),
            Some(server) if SERVED.contains(&kind) && !is_own(server)? => Self::Apart(Some(server)),
            _ => Self::Here,
        })
    }
}

fn is_own(address: IpAddr) -> io::Result<bool> {
    match UdpSocket::bind((address, 0)) {
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable => Ok(false),
        bound => bound.map(|_| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(mount: &str) -> Place {
        let mounts = format!("21 1 0:5 / /a rw - ceph c rw\n40 21 0:52 / /b rw shared:1 - {mount}");
        Place::among(&mounts, "0:52").unwrap()
    }

    #[test]
    fn only_a_share_that_another_machine_serves_is_apart() {
        for mount in [
            "tmpfs tmpfs rw,size=65536k",
            "bcachefs /dev/sda:/dev/sdb rw",
            "fuse.mergerfs a:b rw,user_id=0",
            "virtiofs host rw",
            "nfs4 localhost:/x rw,vers=4.2,clientaddr=192.0.2.1,addr=127.0.0.1",
            "nfs nas:/x rw",
        ] {
            assert_eq!(place(mount), Place::Here, "{mount}");
        }
        let share = place("nfs4 nas:/x rw,vers=4.2,clientaddr=127.0.0.1,addr=192.0.2.9");
        assert_eq!(share, Place::Apart(Some([192, 0, 2, 9].into())));
        assert_eq!(place("ceph 192.0.2.9:6789:/ rw"), Place::Apart(None));
    }

    #[test]
    fn a_bucket_that_this_machine_serves_is_not_apart() {
        for endpoint in ["http://127.0.0.1:9000", "http://localhost:9000", "https://[::1]"] {
            assert_eq!(Place::of_endpoint(endpoint), Place::Here, "{endpoint}");
        }
        let server = Some([192, 0, 2, 9].into());
        assert_eq!(Place::of_endpoint("http://192.0.2.9:9000"), Place::Apart(server));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_system_in_memory_is_on_this_machine() {
        assert_eq!(Place::of("/dev/shm".as_ref(), None).unwrap(), Place::Here);
    }
}
