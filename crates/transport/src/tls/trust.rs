//! Which certificates a client accepts from a relay.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use panorelay_proto::member::{RelayId, Web};
use panorelay_proto::recording::RecorderMessage;
use panorelay_proto::wire::Message;
use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, PeerIncompatible, RootCertStore, SignatureScheme};

use super::{Fingerprint, TlsError, client_provider, provider, read_certificates};
use crate::wall_clock::WALL_CLOCK;

/// The most relays whose certificates are learned.
const MAX_LEARNED: usize = 4096;

/// A relay is believed if its certificate is pinned, or is signed by a root for the right name.
///
/// With neither pins nor roots, only relays on loopback are believed. A client that pins also
/// believes what a believed relay says of the others. Clones share their pins.
#[derive(Clone, Debug)]
pub struct Trust {
    pins: Arc<RwLock<BTreeSet<Fingerprint>>>,
    /// The last two that each relay was said to have, since another's member list may lag.
    learned: Arc<RwLock<BTreeMap<RelayId, [Fingerprint; 2]>>>,
    roots: Option<(Arc<WebPkiServerVerifier>, ServerName<'static>)>,
    algorithms: WebPkiSupportedAlgorithms,
    heeds_dates: bool,
}

impl Trust {
    /// Believes whatever answers on loopback, and nothing else.
    pub fn loopback() -> Self {
        let algorithms = provider().signature_verification_algorithms;
        Self {
            pins: Arc::default(),
            learned: Arc::default(),
            roots: None,
            algorithms,
            heeds_dates: true,
        }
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

    /// Also believes a certificate that is good but for its dates. That is only for asking what the date is.
    pub fn at_any_date(self) -> Self {
        Self { heeds_dates: false, ..self }
    }

    /// Believes these certificates from now on, in place of any pinned before.
    pub fn pin(&self, pins: impl IntoIterator<Item = Fingerprint>) {
        *self.pins.write().unwrap_or_else(PoisonError::into_inner) = pins.into_iter().collect();
        self.learned.write().unwrap_or_else(PoisonError::into_inner).clear();
    }

    /// Takes a message from a relay that it has believed, and believes the certificates named in
    /// it. So a relay that comes back with a new one is reached, and a stranger is not.
    pub fn learn(&self, message: &Message) {
        let endpoints = match message {
            Message::Assignment { endpoints, .. }
            | Message::Candidates { endpoints, .. }
            | Message::Fallbacks { endpoints, .. } => endpoints,
            Message::Migrate(migration) => std::slice::from_ref(&migration.endpoint),
            Message::Recording(message) => {
                if let RecorderMessage::Listed(listed) = &**message {
                    let members = &listed.members;
                    members.iter().for_each(|it| self.learn_of(it.id, it.web.as_ref()));
                }
                return;
            }
            _ => return,
        };
        endpoints.iter().for_each(|it| self.learn_of(it.relay, it.web.as_ref()));
    }

    /// Believes the certificate that a believed source names for a relay, if this client pins at all.
    pub fn learn_of(&self, relay: RelayId, web: Option<&Web>) {
        let hash = web.and_then(|web| web.certificate_hash.as_ref()?.parse().ok());
        let is_pinning = !self.pins.read().unwrap_or_else(PoisonError::into_inner).is_empty();
        let Some(hash) = hash.filter(|_| is_pinning) else { return };
        let mut learned = self.learned.write().unwrap_or_else(PoisonError::into_inner);
        if learned.len() < MAX_LEARNED || learned.contains_key(&relay) {
            let known = learned.entry(relay).or_insert([hash; 2]);
            if known[0] != hash {
                *known = [hash, known[0]];
            }
        }
    }

    fn has_learned(&self, hash: Fingerprint) -> bool {
        let learned = self.learned.read().unwrap_or_else(PoisonError::into_inner);
        learned.values().any(|known| known.contains(&hash))
    }

    /// The settings of a TLS client that believes only these.
    pub fn client_config(self) -> rustls::ClientConfig {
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
        _machines_date: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let pins = self.pins.read().unwrap_or_else(PoisonError::into_inner);
        let local = matches!(dialled, ServerName::IpAddress(ip) if IpAddr::from(*ip).is_loopback());
        let hash = Fingerprint::of(certificate);
        match &self.roots {
            _ if pins.contains(&hash) || self.has_learned(hash) => {
                Ok(ServerCertVerified::assertion())
            }
            Some((roots, name)) => {
                let verify =
                    |at| roots.verify_server_cert(certificate, intermediates, name, ocsp, at);
                let now = UnixTime::since_unix_epoch(Duration::from_secs(WALL_CLOCK.now().secs()));
                // The second date is for an intermediate that begins later or ends sooner than its leaf.
                (0..2).fold(verify(now), |verdict, _| match verdict {
                    Err(Error::InvalidCertificate(
                        NotValidYetContext { not_before: at, .. }
                        | ExpiredContext { not_after: at, .. },
                    )) if !self.heeds_dates => verify(at),
                    verdict => verdict,
                })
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

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd,
    };

    use super::*;

    #[test]
    fn the_time_is_asked_of_a_relay_whose_certificate_seems_out_of_date_but_of_no_stranger() {
        let [ours, other] = [(); 2].map(|()| {
            let mut params = CertificateParams::default();
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
        });
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, ours.pem()).unwrap();
        let trust = Trust::roots("relay.test", Some(file.path())).unwrap();
        for year in [2000, 2400] {
            let believes = |trust: Trust, issuer| {
                let mut params = CertificateParams::new(["relay.test".into()]).unwrap();
                (params.not_before, params.not_after) =
                    (date_time_ymd(year, 1, 1), date_time_ymd(year, 2, 1));
                let certificate = params.signed_by(&KeyPair::generate().unwrap(), issuer).unwrap();
                let name = ServerName::try_from("relay.test").unwrap();
                trust
                    .verify_server_cert(certificate.der(), &[], &name, &[], UnixTime::now())
                    .is_ok()
            };
            assert!(believes(trust.clone().at_any_date(), &ours));
            assert!(
                !believes(trust.clone().at_any_date(), &other) && !believes(trust.clone(), &ours)
            );
        }
    }
}
