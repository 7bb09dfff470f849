//! A relay's certificate, which can be replaced while it runs.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use time::OffsetDateTime;

use super::{Fingerprint, TlsError, provider, read_certificates, weekly};

/// What browsers offer in ALPN.
pub(crate) const BROWSER_PROTOCOL: &[u8] = b"h3";

/// A certificate chain and its key. Clones are the same identity.
#[derive(Clone, Debug)]
pub struct Identity(Arc<RwLock<Arc<CertifiedKey>>>);

impl Identity {
    /// A new certificate that never expires, for clients to pin.
    pub fn self_signed() -> Self {
        let (certificate, key) = generate();
        Self::new(vec![certificate.into()], key.into()).expect("a new key matches its certificate")
    }

    /// The self-signed certificate that is kept in this file, so that pins outlast a restart. A
    /// file that is missing or damaged gets a new one.
    pub fn kept(path: &Path) -> io::Result<Self> {
        match Self::load(path, path) {
            Ok(identity) => return Ok(identity),
            Err(error) if path.exists() => tracing::warn!(%error, "making a new certificate"),
            Err(_) => {}
        }
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let draft = path.with_extension("draft");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(self_signed_pem().as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        Self::load(path, path).map_err(io::Error::other)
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

    /// Whether both show the same certificates, those of intermediate authorities included.
    pub fn has_chain_of(&self, other: &Self) -> bool {
        self.current().cert == other.current().cert
    }

    /// The hash by which clients can pin it.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.current().cert[0])
    }

    /// The public key in hexadecimal, if it is of the kind by which browsers can pin it.
    pub fn public_key(&self) -> Option<String> {
        public_key(&self.current()).map(hex::encode)
    }

    /// The settings of a TLS server that shows it.
    pub fn server_config(self) -> rustls::ServerConfig {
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
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let current = self.current();
        let is_browser = hello.alpn().is_some_and(|mut all| all.any(|it| it == BROWSER_PROTOCOL));
        // A browser that dials an address, and not a name, pins what it is shown.
        if !is_browser || hello.server_name().is_some() {
            return Some(current);
        }
        let weekly = weekly::certificate(&public_key(&current)?, OffsetDateTime::now_utc());
        Some(Arc::new(CertifiedKey::new(vec![weekly], current.key.clone())))
    }
}

fn public_key(certified: &CertifiedKey) -> Option<weekly::PublicKey> {
    certified.key.public_key()?.as_ref().try_into().ok()
}

/// The same as [`Identity::self_signed`], then its key, as the text of one PEM file.
pub fn self_signed_pem() -> String {
    let (certificate, key) = generate();
    certificate.pem() + &key.serialize_pem()
}

fn generate() -> (rcgen::Certificate, rcgen::KeyPair) {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
        .expect("the system has randomness");
    let params = rcgen::CertificateParams::new(["localhost".into()]).expect("a valid name");
    (params.self_signed(&key).expect("the parameters are fixed"), key)
}
