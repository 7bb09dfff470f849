//! Checks of ICE that state no priority, as those of ffmpeg 8.0 do not. str0m would drop them.

const BINDING_REQUEST: [u8; 2] = [0, 1];
const HEADER_BYTES: usize = 20;
/// The types of attributes (RFC 8489 and RFC 8445).
const USER_NAME: u16 = 0x06;
const INTEGRITY: u16 = 0x08;
const PRIORITY: u16 = 0x24;
/// That attribute, with the priority of a sender's only address.
const USUAL_PRIORITY: [u8; 8] = [0, PRIORITY as u8, 0, 4, 0x6e, 0xff, 0xff, 0xff];
const INTEGRITY_HEAD: [u8; 4] = [0, INTEGRITY as u8, 0, 20];

/// The place, the type and the value of each attribute of a check. Any other packet has none.
fn attributes(packet: &[u8]) -> impl Iterator<Item = (usize, u16, &[u8])> {
    let mut next = packet.starts_with(&BINDING_REQUEST).then_some(HEADER_BYTES);
    std::iter::from_fn(move || {
        let at = next?;
        let word = |at: usize| Some(u16::from_be_bytes(*packet.get(at..)?.first_chunk()?));
        let (kind, len) = (word(at)?, usize::from(word(at + 2)?));
        next = Some(at + 4 + len.next_multiple_of(4));
        Some((at, kind, packet.get(at + 4..at + 4 + len)?))
    })
}

/// The name of the session that a check asks for.
pub fn session_name(packet: &[u8]) -> Option<&str> {
    let (.., names) = attributes(packet).find(|it| it.1 == USER_NAME)?;
    Some(str::from_utf8(names).ok()?.split_once(':')?.0)
}

/// The same check with a priority, if it lacks one and is signed with the session's password.
pub fn with_priority(packet: &[u8], password: impl FnOnce() -> String) -> Option<Vec<u8>> {
    let first = attributes(packet).find(|it| [PRIORITY, INTEGRITY].contains(&it.1));
    let (end, _, signature) = first.filter(|it| it.1 == INTEGRITY)?;
    let password = password();
    let own = sign(&packet[..end], &password);
    // Hashes are compared in constant time.
    (blake3::hash(&own[end + INTEGRITY_HEAD.len()..]) == blake3::hash(signature))
        .then(|| sign(&[&packet[..end], &USUAL_PRIORITY].concat(), &password))
}

/// Ends a check with its signature.
fn sign(unsigned: &[u8], password: &str) -> Vec<u8> {
    let mut check = unsigned.to_vec();
    let len = check.len() - HEADER_BYTES + INTEGRITY_HEAD.len() + 20;
    check[2..4].copy_from_slice(&(len as u16).to_be_bytes());
    let hmac = str0m::crypto::from_feature_flags().sha1_hmac_provider;
    let signature = hmac.sha1_hmac(password.as_bytes(), &[&check]);
    [&check[..], &INTEGRITY_HEAD, &signature].concat()
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use str0m::Rtc;
    use str0m::ice::{StunMessageBuilder, TransId};

    use super::super::sender::{CAMERA, Offered, SERVER};
    use super::super::{Output, Session};
    use super::*;

    #[test]
    fn a_check_without_a_priority_is_answered_only_if_it_has_the_password() {
        let (offer, now) = (Offered::new(Rtc::builder()).offer, Instant::now());
        let (mut session, answer) = Session::answer(now, &offer, vec![SERVER]).unwrap();
        let field = |sdp: &str, name: &str| -> String {
            sdp.lines().find_map(|it| it.strip_prefix(name)).unwrap().into()
        };
        let names = [&answer, &offer].map(|it| field(it, "a=ice-ufrag:")).join(":");
        let hmac = str0m::crypto::from_feature_flags().sha1_hmac_provider;
        let answered = ["wrong".into(), field(&answer, "a=ice-pwd:")].map(|password: String| {
            let check = StunMessageBuilder::new().binding().request().username(&names);
            let (check, mut bytes) = (check.use_candidate().build(TransId::new()), [0; 256]);
            let sign = |key: &[u8], parts: &[&[u8]]| hmac.sha1_hmac(key, parts);
            let len = check.to_bytes(Some(password.as_bytes()), &mut bytes, sign).unwrap();
            assert_eq!(session_name(&bytes[..len]), Some(session.user_name().as_str()));
            assert!((0..len).all(|cut| with_priority(&bytes[..cut], String::new).is_none()));
            session.receive(now, CAMERA, &bytes[..len]);
            (0..3).any(|_| matches!(session.poll(now), Output::Send(..)))
        });
        assert_eq!(answered, [false, true]);
    }
}
