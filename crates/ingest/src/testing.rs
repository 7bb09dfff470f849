//! What the listeners' tests share.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use panorelay_node::keys::Keys;
use panorelay_node::tls::{Identity, Trust};
use panorelay_proto::access::Authority;
use panorelay_publisher::Saving;

use crate::registry::Registry;
use crate::{Config, Ports, StreamKey, Tiling};

/// A registry whose calls have no threads, and a stream key for the call `site`.
pub fn registry() -> (Arc<Registry>, String) {
    let keys = Arc::new(Keys::parse(&Keys::generate()).unwrap());
    let expiry = Duration::from_secs(keys.now().secs() + 3600);
    let key = StreamKey::new("site".parse().unwrap(), false, expiry).sign(&*keys);
    let config = Config {
        listen: Ipv4Addr::LOCALHOST.into(),
        host: "127.0.0.1".into(),
        ports: Ports { rtmp: 0, rtmps: 0, srt: 0, http: None },
        identity: Identity::self_signed(),
        keys,
        terms: Box::new(|_| Default::default()),
        entries: Default::default(),
        trust: Trust::loopback(),
        saving: Saving { spool: None, patience: Default::default() },
        tiling: Tiling { cores: 1.0, max_width: 768, keep_size: true, optics: Default::default() },
    };
    (Arc::new(Registry::new(config, |_, _| Ok(()))), key)
}
