//! A relay's certificate, which can be replaced while it runs.

use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use time::{Duration, OffsetDateTime};

use super::{Fingerprint, TlsError, provider, read_certificates};

/// Browsers pin a certificate by its hash only if it is valid for under 14 days in all.
const SELF_SIGNED_LIFE: Duration = Duration::days(12);
/// How far behind a viewer's clock may be.
const BACKDATING: Duration = Duration::days(1);

/// A certificate chain and its key. Clones are the same identity.
#[derive(Clone, Debug)]
pub struct Identity(Arc<RwLock<Arc<CertifiedKey>>>);

impl Identity {
    /// A new certificate that browsers can pin.
    pub fn self_signed() -> Self {
        let (certificate, key) = generate();
        Self::new(vec![certificate.into()], key.into()).expect("a new key matches its certificate")
    }

    /// Reads a chain and its key from PEM files, which may be one file.
    pub fn load(chain: &Path, key: &Path) -> Result<Self, TlsError> {
        let unreadable = |error| TlsError::File(key.into(), error);
        Self::new(read_certificates(chain)?, PrivateKeyDer::from_pem_file(key).map_err(unreadable)?)
    }

    fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, TlsError> {
        let certified = CertifiedKey::from_der(chain, key, &provider())?;
        Ok(Self(Arc::new(RwLock::new(Arc::new(certified)))))
    }

    /// Shows `other` in all later handshakes. Open connections go on.
    pub fn replace(&self, other: &Self) {
        let certified = other.current();
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = certified;
    }

    /// The hash by which clients can pin it.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.current().cert[0])
    }

    pub(crate) fn server_config(self) -> rustls::ServerConfig {
        rustls::ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self))
    }

    fn current(&self) -> Arc<CertifiedKey> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }
}

/// A new certificate that browsers can pin, then its key, as the text of one PEM file.
pub fn self_signed_pem() -> String {
    let (certificate, key) = generate();
    certificate.pem() + &key.serialize_pem()
}

fn generate() -> (rcgen::Certificate, rcgen::KeyPair) {
    let key = rcgen::KeyPair::generate().expect("the system has randomness");
    let mut params = rcgen::CertificateParams::new(["localhost".into()]).expect("a valid name");
    let now = OffsetDateTime::now_utc();
    (params.not_before, params.not_after) = (now - BACKDATING, now + SELF_SIGNED_LIFE);
    (params.self_signed(&key).expect("the parameters are fixed"), key)
}
