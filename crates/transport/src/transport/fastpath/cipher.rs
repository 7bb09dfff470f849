//! The keys of one direction of a connection, from its TLS secret: RFC 9001, sections 5.1 to 5.4.
//!
//! rustls makes the same keys, but behind three pointers, the last of them private. A relay finds
//! them cold for each packet, and cannot ask for them ahead. ring's are plain values.
//! Only jumbo frames go through aws-lc, whose 512-bit AES-GCM is twice as fast once it has been set up.

use std::cell::OnceCell;

use aws_lc_rs::aead as bulk;
use ring::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey, quic};
use ring::hkdf::{HKDF_SHA256, KeyType, Prk};
use zeroize::Zeroizing;

use crate::packet::MAX_PACKET_BYTES;

/// The length of the authentication tag in every QUIC cipher, and of the header protection sample.
pub const TAG_BYTES: usize = 16;
/// The most that a packet's number takes. The sample begins this far after the number does.
pub const NUMBER_BYTES: usize = 4;
/// The bits of a short header's first byte that are hidden.
const PROTECTED_BITS: u8 = 0x1f;

/// A cipher for payloads, the one that goes with it for headers, and the first again for jumbo frames.
pub type Suite = (&'static aead::Algorithm, &'static quic::Algorithm, &'static bulk::Algorithm);

/// All that [`crate::tls::provider`] offers. Both derive their keys with SHA-256.
pub static SUITES: [Suite; 2] = [
    (&aead::AES_128_GCM, &quic::AES_128, &bulk::AES_128_GCM),
    (&aead::CHACHA20_POLY1305, &quic::CHACHA20, &bulk::CHACHA20_POLY1305),
];

/// What one side's keys of one generation are made from.
#[derive(Clone)]
pub struct Secret {
    bytes: Zeroizing<Vec<u8>>,
    suite: Suite,
}

struct Length(usize);

impl KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

impl Secret {
    pub fn new(bytes: &[u8], suite: Suite) -> Self {
        Self { bytes: bytes.to_vec().into(), suite }
    }

    /// The next generation's.
    pub fn next(&self) -> Self {
        Self { bytes: self.expand("quic ku", self.bytes.len()), suite: self.suite }
    }

    pub fn packet_key(&self) -> PacketKey {
        let bytes = self.expand("quic key", self.suite.0.key_len());
        let key = LessSafeKey::new(UnboundKey::new(self.suite.0, &bytes).expect(SIZED));
        let iv = self.expand("quic iv", aead::NONCE_LEN);
        let iv = iv.iter().fold(0, |iv, &byte| iv << 8 | u128::from(byte)) << u32::BITS;
        PacketKey { key, iv, bulk: OnceCell::new(), bytes, algorithm: self.suite.2 }
    }

    /// Only the first generation's is used.
    pub fn header_key(&self) -> HeaderKey {
        let key = self.expand("quic hp", self.suite.1.key_len());
        HeaderKey(quic::HeaderProtectionKey::new(self.suite.1, &key).expect(SIZED))
    }

    /// HKDF-Expand-Label with no context: RFC 8446, section 7.1.
    fn expand(&self, label: &str, len: usize) -> Zeroizing<Vec<u8>> {
        const PREFIX: &[u8] = b"tls13 ";
        let lengths = [0, len as u8, (PREFIX.len() + label.len()) as u8];
        let info = [&lengths, PREFIX, label.as_bytes(), &[0]];
        let mut out = Zeroizing::new(vec![0; len]);
        let secret = Prk::new_less_safe(HKDF_SHA256, &self.bytes);
        secret.expand(&info, Length(len)).and_then(|keying| keying.fill(&mut out)).expect(SIZED);
        out
    }
}

const SIZED: &str = "the sizes are the cipher's own";

/// Protects payloads.
pub struct PacketKey {
    key: LessSafeKey,
    /// In the highest twelve bytes. A nonce that is put together byte by byte is slow to read.
    iv: u128,
    /// The same key for jumbo frames, and what it is made from when the first of them comes.
    bulk: OnceCell<bulk::LessSafeKey>,
    bytes: Zeroizing<Vec<u8>>,
    algorithm: &'static bulk::Algorithm,
}

impl PacketKey {
    /// Encrypts what follows the header, and fills in the tag at the end.
    pub fn seal(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        let (header, rest) = packet.split_at_mut(header_bytes);
        let (payload, buffer) = rest.split_at_mut(rest.len() - TAG_BYTES);
        if let Some((key, nonce)) = self.for_jumbo(number, payload) {
            let tag = key.seal_in_place_separate_tag(nonce, bulk::Aad::from(header), payload);
            return buffer.copy_from_slice(tag.expect(SIZED).as_ref());
        }
        let nonce = Nonce::assume_unique_for_key(self.nonce(number));
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), payload);
        buffer.copy_from_slice(tag.expect(SIZED).as_ref());
    }

    /// Decrypts a `sealed` payload that ends in its tag, if it is genuine.
    pub fn open(&self, number: u64, header: &[u8], sealed: &[u8], out: &mut Vec<u8>) -> Option<()> {
        let (payload, tag) = sealed.split_last_chunk::<TAG_BYTES>()?;
        if let Some((key, nonce)) = self.for_jumbo(number, payload) {
            out.resize(payload.len(), 0);
            return key
                .open_separate_gather(nonce, bulk::Aad::from(header), payload, tag, out)
                .ok();
        }
        out.clear();
        out.extend_from_slice(sealed);
        let nonce = Nonce::assume_unique_for_key(self.nonce(number));
        self.key.open_in_place(nonce, Aad::from(header), out).ok()?;
        out.truncate(payload.len());
        Some(())
    }

    fn for_jumbo(&self, number: u64, payload: &[u8]) -> Option<(&bulk::LessSafeKey, bulk::Nonce)> {
        let make = || bulk::UnboundKey::new(self.algorithm, &self.bytes).expect(SIZED);
        (payload.len() > MAX_PACKET_BYTES.into()).then(|| {
            let key = self.bulk.get_or_init(|| bulk::LessSafeKey::new(make()));
            (key, bulk::Nonce::assume_unique_for_key(self.nonce(number)))
        })
    }

    fn nonce(&self, number: u64) -> [u8; aead::NONCE_LEN] {
        let bytes = (self.iv ^ u128::from(number) << u32::BITS).to_be_bytes();
        *bytes.first_chunk().expect(SIZED)
    }
}

/// Protects short headers. Packets must be long enough to hold a sample.
pub struct HeaderKey(quic::HeaderProtectionKey);

impl HeaderKey {
    pub fn protect(&self, packet: &mut [u8], number_at: usize) {
        let (mask, plain) = (self.mask(packet, number_at), packet[0]);
        apply(mask, plain, packet, number_at);
    }

    pub fn unprotect(&self, packet: &mut [u8], number_at: usize) {
        let mask = self.mask(packet, number_at);
        apply(mask, packet[0] ^ mask[0], packet, number_at);
    }

    fn mask(&self, packet: &[u8], number_at: usize) -> [u8; 5] {
        self.0.new_mask(&packet[number_at + NUMBER_BYTES..][..TAG_BYTES]).expect(SIZED)
    }
}

/// Masks the first byte, and as much of the number as that byte says there is when it is `plain`.
fn apply([first, rest @ ..]: [u8; 5], plain: u8, packet: &mut [u8], number_at: usize) {
    packet[0] ^= first & PROTECTED_BITS;
    for (index, mask) in (0..).zip(rest) {
        packet[number_at + usize::from(index)] ^= mask * u8::from(index <= plain & 0x03);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_the_example_of_rfc_9001_appendix_a5() {
        let secret = "9ac312a7f877468ebe69422748ad00a15443f18203a07d6060f688f30f21632b";
        let (secret, number) = (Secret::new(&hex::decode(secret).unwrap(), SUITES[1]), 654_360_564);
        let plain = [&[0x42, 0x00, 0xbf, 0xf4, 0x01][..], &[0; TAG_BYTES]].concat();
        let mut packet = plain.clone();
        secret.packet_key().seal(number, &mut packet, 4);
        secret.header_key().protect(&mut packet, 1);
        assert_eq!(hex::encode(&packet), "4cfe4189655e5cd55c41f69080575d7999c25a5bfb");

        secret.header_key().unprotect(&mut packet, 1);
        let (sealed, mut payload) = (packet.split_off(4), Vec::new());
        assert_eq!(
            secret.packet_key().open(number + 1, &packet, &sealed, &mut payload.clone()),
            None
        );
        secret.packet_key().open(number, &packet, &sealed, &mut payload).unwrap();
        assert_eq!([packet, payload].concat(), plain[..5]);
        assert_eq!(
            hex::encode(&*secret.next().bytes),
            "1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9"
        );
    }

    #[test]
    fn both_libraries_agree_on_a_jumbo_frame_and_an_altered_one_is_refused() {
        for suite in SUITES {
            let key = Secret::new(&[7; 32], suite).packet_key();
            let plain = Vec::from_iter((0..8952).map(|at| at as u8));
            let (mut packet, mut opened) = (plain.clone(), vec![1; 20]);
            key.seal(9, &mut packet, 15);
            let (header, sealed) = packet.split_at_mut(15);
            key.open(9, header, sealed, &mut opened).unwrap();
            assert_eq!(opened, plain[15..8952 - TAG_BYTES]);
            let (nonce, copy) = (Nonce::assume_unique_for_key(key.nonce(9)), &mut sealed.to_vec());
            assert_eq!(key.key.open_in_place(nonce, Aad::from(&*header), copy).unwrap(), opened);
            sealed[5000] ^= 1;
            assert_eq!(key.open(9, header, sealed, &mut opened), None);
        }
    }
}
