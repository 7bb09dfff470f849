//! Decrypts a caller's packets (draft-sharabayko-srt, section 6). `srt-protocol` does the cryptography.

use bytes::{Bytes, BytesMut};
use srt_protocol::packet::{ControlPacket, ControlTypes, Packet, SeqNumber, SrtControlPacket};
use srt_protocol::settings::{
    DataEncryption, KeySettings, KeySize, KeyingMaterialMessage, StreamEncryptionKeys,
};

use super::wire::{self, FLAG, HEADER_BYTES, KEY_REQUEST, KEY_RESPONSE};

/// What comes of one packet.
pub enum Opened {
    /// The packet, as if it had come without encryption.
    Packet(Bytes),
    /// The caller has announced new keys, and is to be sent this.
    Answer(Vec<u8>),
}

/// The keys of one connection.
pub struct Decryptor {
    /// The caller's socket ID.
    caller: u32,
    settings: KeySettings,
    keys: StreamEncryptionKeys,
}

impl Decryptor {
    /// None unless the caller has wrapped its keys with this passphrase. It takes a few milliseconds.
    pub fn new(passphrase: &str, material: &KeyingMaterialMessage, caller: u32) -> Option<Self> {
        let count = material.key_flags.bits().count_ones() as usize;
        let key_size = [KeySize::AES128, KeySize::AES192, KeySize::AES256]
            .into_iter()
            .find(|size| count > 0 && count * size.as_usize() + 8 == material.wrapped_keys.len())?;
        let settings = KeySettings { key_size, passphrase: passphrase.to_owned().try_into().ok()? };
        let keys = StreamEncryptionKeys::unwrap_from(&settings, material).ok()?;
        Some(Self { caller, settings, keys })
    }

    /// None for a packet that is to be ignored, such as data that is not encrypted.
    pub fn open(&mut self, packet: Bytes) -> Option<Opened> {
        let number = match wire::word(&packet, 0)? {
            KEY_REQUEST => return self.refresh(packet).map(Opened::Answer),
            FLAG.. => return Some(Opened::Packet(packet)),
            number => SeqNumber::new_truncate(number),
        };
        let key = match wire::word(&packet, 1)? >> 27 & 3 {
            1 => DataEncryption::Even,
            2 => DataEncryption::Odd,
            _ => return None,
        };
        let mut packet = BytesMut::from(packet);
        self.keys.decrypt(key, number, packet.get_mut(HEADER_BYTES..)?)?;
        Some(Opened::Packet(packet.freeze()))
    }

    /// Takes on the keys of a request. Returns the answer, which repeats them.
    fn refresh(&mut self, request: Bytes) -> Option<Vec<u8>> {
        let Ok(Packet::Control(ControlPacket {
            control_type: ControlTypes::Srt(SrtControlPacket::KeyRefreshRequest(material)),
            ..
        })) = Packet::parse(&mut request.clone(), false)
        else {
            return None;
        };
        self.keys = StreamEncryptionKeys::unwrap_from(&self.settings, &material).ok()?;
        Some([&wire::packet([KEY_RESPONSE, 0, 0, self.caller]), &request[HEADER_BYTES..]].concat())
    }
}
