//! Who a relay says it is, and whom a client believes.

mod identity;
mod trust;
mod weekly;

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
pub(crate) use identity::BROWSER_PROTOCOL;
pub use identity::{Identity, self_signed_pem};
use rustls::crypto::{CryptoProvider, aws_lc_rs as backend};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
pub use trust::Trust;

/// A certificate, key or name that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing, or is not the PEM that it should be.
    #[error("cannot read {0}: {1}")]
    File(PathBuf, rustls::pki_types::pem::Error),
    /// The key is of an unknown kind, or is not the certificate's.
    #[error("unusable certificate or key: {0}")]
    Unusable(#[from] rustls::Error),
    /// The name that certificates should bear is neither a host name nor an address.
    #[error("{0:?} is not a host name")]
    Name(String),
    /// There is nothing to verify certificates against.
    #[error("no root certificates found")]
    NoRoots,
}

/// The SHA-256 of a certificate, written in hexadecimal. Browsers pin the same hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    fn of(certificate: &CertificateDer<'_>) -> Self {
        Self(digest(&SHA256, certificate).as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for Fingerprint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = hex::FromHex::from_hex(text.replace(':', ""));
        bytes.map(Self).map_err(|_| "expected a SHA-256 as 64 hexadecimal digits")
    }
}

impl From<Fingerprint> for String {
    fn from(fingerprint: Fingerprint) -> Self {
        fingerprint.to_string()
    }
}

impl TryFrom<String> for Fingerprint {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// The ciphers, cheapest first.
pub fn provider() -> Arc<CryptoProvider> {
    use backend::{cipher_suite as suite, kx_group as group};
    Arc::new(CryptoProvider {
        cipher_suites: vec![suite::TLS13_AES_128_GCM_SHA256, suite::TLS13_CHACHA20_POLY1305_SHA256],
        kx_groups: vec![group::X25519, group::X25519MLKEM768, group::SECP256R1],
        ..backend::default_provider()
    })
}

/// A native client's ciphers, without the post-quantum exchange that browsers get.
///
/// A relay would insist on it, at the price of a round trip and of a first flight in two packets.
fn client_provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(provider());
    provider.kx_groups.retain(|group| !group.name().post_quantum_secure());
    Arc::new(provider)
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    certificates.map_err(|error| TlsError::File(path.into(), error))
}
