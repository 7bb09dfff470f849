//! The lines of a key file. People edit it by hand, and whatever passes for a key can sign any
//! token, so a line that might be a slip is an error.

use panorelay_proto::access::Withdrawal;

/// What starts a line of the key file that revokes a token.
pub const REVOKED: &str = "revoked ";
/// What starts a line that lets a token admit nobody new, and leaves those who are in.
pub const REPLACED: &str = "replaced ";
/// A key should be as long as the hash, says RFC 7518.
pub const MIN_KEY_BYTES: usize = 32;
/// HS256's signature, in base64url.
const SIGNATURE_LEN: usize = 43;

/// A line that is neither empty nor a comment.
pub enum Line {
    Key,
    /// A token's [`signed_part`], or a stream key's [`plain_spelling`].
    Withdrawn(String, Withdrawal),
}

/// Reads a trimmed line. The error follows "line 3", and never quotes it.
pub fn read_line(line: &str) -> Result<Line, &'static str> {
    for (word, how) in [(REVOKED, Withdrawal::Revoked), (REPLACED, Withdrawal::Replaced)] {
        if let Some(token) = line.strip_prefix(word).map(str::trim) {
            return if is_token(token) {
                Ok(Line::Withdrawn(signed_part(token).into(), how))
            } else if how == Withdrawal::Revoked && is_stream_key(token) && is_base64(token) {
                Ok(Line::Withdrawn(plain_spelling(token), how))
            } else {
                Err("must have one whole token after `revoked` or `replaced`, \
                     or one stream key after `revoked`, and nothing else")
            };
        }
    }
    let is_plain = line.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'.');
    // Each of the first two parts of a token starts with `{"` in base64.
    let is_slip = line.starts_with("eyJ")
        || ["revok", "replaced"].iter().any(|word| line.to_ascii_lowercase().starts_with(word))
        || is_stream_key(line);
    if line.len() < MIN_KEY_BYTES {
        Err("is shorter than 32 characters")
    } else if !is_plain || is_slip {
        Err("is neither `revoked TOKEN`, `replaced TOKEN` nor a key, \
             which is ASCII without a space or a full stop")
    } else {
        Ok(Line::Key)
    }
}

/// A token without its signature. Unlike that, it cannot be spelt in another way that is valid.
pub fn signed_part(token: &str) -> &str {
    token.rsplit_once('.').map_or(token, |(signed, _)| signed)
}

/// What all spellings of a stream key have in common. Crockford's base 32 has several for a symbol.
pub fn plain_spelling(stream_key: &str) -> String {
    stream_key.to_ascii_lowercase().replace('o', "0").replace(['i', 'l'], "1")
}

fn is_base64(text: &str) -> bool {
    text.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_".contains(&c))
}

fn is_token(text: &str) -> bool {
    let is_signed =
        text.rsplit('.').next().is_some_and(|it| it.len() == SIGNATURE_LEN && is_base64(it));
    is_signed && jsonwebtoken::dangerous::insecure_decode::<serde_json::Value>(text).is_ok()
}

/// Whether it ends in four groups of four, after a name, as a stream key does.
fn is_stream_key(line: &str) -> bool {
    let mut groups = line.rsplit('-');
    groups.by_ref().take(4).all(|group| group.len() == 4) && groups.next().is_some()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use panorelay_proto::access::Right;

    use crate::keys::Keys;

    #[test]
    fn a_slip_in_a_revoked_line_is_an_error_and_never_a_key() {
        let key = Keys::generate();
        let token =
            Keys::parse(&key).unwrap().issue(None, &[Right::Watch], Duration::from_secs(60));
        let mut slips = vec![
            token.clone(),
            token.replace('.', "\n"),
            format!("revoked\t{token}"),
            format!("Revoked {token}"),
            format!("revoke {token}"),
            format!("revoked: {token}"),
            format!("revoked{token}"),
            format!("revoked\n{token}"),
            format!("revoked {}", &token[1..]),
            format!("revoked \"{token}\""),
            format!("revoked {token} {token}"),
            format!("revoked https://relay.example.com/?call=hall#token={token}"),
            format!("replaced: {token}"),
            "this is a remark that lacks its number sign".into(),
            "third-floor-east-7k3m-9xq2-4hd8-tw5c".into(),
        ];
        slips.extend(
            (0..token.len()).map(|at| format!("revoked {}\n{}", &token[..at], &token[at..])),
        );
        for slip in slips {
            let why = Keys::parse(&format!("{key}\n{slip}\n")).expect_err(&slip);
            assert!(why.starts_with("line 2 ") && !why.contains("eyJ"), "{why}");
        }
        let others = [
            "q0v+8rZ/1yUuP3m2Yc9hT7kLw5sJd4XbN6aGf0eRi1o=",
            "0b7e2f1c-9a44-4c1e-8d53-6f2a7c90be11",
        ];
        Keys::parse(&format!("{key} # since May\nrevoked {token} # Mallory left on 3.1.")).unwrap();
        Keys::parse(&format!("{key}\r\n  revoked  {token} \r\n{}", others.join("\n"))).unwrap();
    }
}
