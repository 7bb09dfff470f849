//! The keys of one direction of a connection, from its TLS secret: RFC 9001, sections 5.1 to 5.4.
//!
//! rustls makes the same keys, but behind three pointers, the last of them private. A relay finds
//! them cold for each packet, and cannot ask for them ahead. These are plain values.

use ring::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey, quic};
use ring::hkdf::{HKDF_SHA256, KeyType, Prk};
use zeroize::Zeroizing;

/// The length of the authentication tag in every QUIC cipher, and of the header protection sample.
pub const TAG_BYTES: usize = 16;
/// The most that a packet's number takes. The sample begins this far after the number does.
pub const NUMBER_BYTES: usize = 4;
/// The bits of a short header's first byte that are hidden.
const PROTECTED_BITS: u8 = 0x1f;

/// A cipher for payloads, and the one that goes with it for headers.
pub type Suite = (&'static aead::Algorithm, &'static quic::Algorithm);

/// All that [`crate::tls::provider`] offers. Both derive their keys with SHA-256.
pub static SUITES: [Suite; 2] =
    [(&aead::AES_128_GCM, &quic::AES_128), (&aead::CHACHA20_POLY1305, &quic::CHACHA20)];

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
        let key = UnboundKey::new(self.suite.0, &self.expand("quic key", self.suite.0.key_len()));
        let iv = self.expand("quic iv", aead::NONCE_LEN);
        let iv = iv.iter().fold(0, |iv, &byte| iv << 8 | u128::from(byte)) << u32::BITS;
        PacketKey { key: LessSafeKey::new(key.expect(SIZED)), iv }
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
}

impl PacketKey {
    /// Encrypts what follows the header, and fills in the tag at the end.
    pub fn seal(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        let (header, rest) = packet.split_at_mut(header_bytes);
        let (payload, buffer) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let tag =
            self.key.seal_in_place_separate_tag(self.nonce(number), Aad::from(header), payload);
        buffer.copy_from_slice(tag.expect(SIZED).as_ref());
    }

    /// Decrypts a payload and removes its tag, if it is genuine.
    pub fn open(&self, number: u64, header: &[u8], payload: &mut Vec<u8>) -> Option<()> {
        let len =
            self.key.open_in_place(self.nonce(number), Aad::from(header), payload).ok()?.len();
        payload.truncate(len);
        Some(())
    }

    fn nonce(&self, number: u64) -> Nonce {
        let bytes = (self.iv ^ u128::from(number) << u32::BITS).to_be_bytes();
        Nonce::assume_unique_for_key(*bytes.first_chunk().expect(SIZED))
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
        let mut payload = packet.split_off(4);
        assert_eq!(secret.packet_key().open(number + 1, &packet, &mut payload.clone()), None);
        secret.packet_key().open(number, &packet, &mut payload).unwrap();
        assert_eq!([packet, payload].concat(), plain[..5]);
        assert_eq!(
            hex::encode(&*secret.next().bytes),
            "1223504755036d556342ee9361d253421a826c9ecdf3c7148684b36b714881f9"
        );
    }
}
