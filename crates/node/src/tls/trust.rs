//! Which certificates a client accepts from a relay.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, PeerIncompatible, RootCertStore, SignatureScheme};

use super::{Fingerprint, TlsError, client_provider, provider, read_certificates};

/// A relay is believed if its certificate is pinned, or is signed by a root for the right name.
///
/// With neither pins nor roots, only relays on loopback are believed. Clones share their pins.
#[derive(Clone, Debug)]
pub struct Trust {
    pins: Arc<RwLock<BTreeSet<Fingerprint>>>,
    roots: Option<(Arc<WebPkiServerVerifier>, ServerName<'static>)>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Trust {
    /// Believes whatever answers on loopback, and nothing else.
    pub fn loopback() -> Self {
        let algorithms = provider().signature_verification_algorithms;
        Self { pins: Arc::default(), roots: None, algorithms }
    }

    /// Believes certificates for `name` from the authorities in a PEM file, or else the system's.
    pub fn roots(name: &str, authorities: Option<&Path>) -> Result<Self, TlsError> {
        let name = name.to_owned().try_into().map_err(|_| TlsError::Name(name.into()))?;
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(match authorities {
            Some(path) => read_certificates(path)?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        let verifier = WebPkiServerVerifier::builder_with_provider(store.into(), provider());
        let verifier = verifier.build().map_err(|_| TlsError::NoRoots)?;
        Ok(Self { roots: Some((verifier, name)), ..Self::loopback() })
    }

    /// Believes these certificates from now on, in place of any pinned before.
    pub fn pin(&self, pins: impl IntoIterator<Item = Fingerprint>) {
        *self.pins.write().unwrap_or_else(PoisonError::into_inner) = pins.into_iter().collect();
    }

    pub(crate) fn client_config(self) -> rustls::ClientConfig {
        rustls::ClientConfig::builder_with_provider(client_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
            .with_no_client_auth()
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        dialled: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let pins = self.pins.read().unwrap_or_else(PoisonError::into_inner);
        let local = matches!(dialled, ServerName::IpAddress(ip) if IpAddr::from(*ip).is_loopback());
        match &self.roots {
            _ if pins.contains(&Fingerprint::of(certificate)) => {
                Ok(ServerCertVerified::assertion())
            }
            Some((roots, name)) => {
                roots.verify_server_cert(certificate, intermediates, name, ocsp, now)
            }
            None if local && pins.is_empty() => Ok(ServerCertVerified::assertion()),
            None => Err(Error::General("the relay's certificate is not pinned".into())),
        }
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
