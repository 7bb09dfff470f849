//! Stream keys: the right to publish one call, short enough to type.
//!
//! A key is the call's name and 80 bits in Crockford's base 32, as in `site-7k3m-9xq2-4hd8-tw5c`:
//! the day of expiry (15 bits), whether to record (1), and a MAC of all that under the cluster's key
//! (64). So any ingest can check one without a database, and a guess costs a connection.
//! The MAC can also cover a salt from the call's record, so that one call's key can be replaced.
//!
//! SRT never encrypts its stream ID. So there the ID can be `site-7k3m`, from which an ingest works
//! out the rest, and the rest the passphrase, which is never sent.

use std::time::Duration;

use panorelay_proto::access::{Authority, Secret};
use panorelay_proto::call::CallName;

const ALPHABET: &[u8; 32] = b"0123456789abcdefghjkmnpqrstvwxyz";
/// Four groups of four symbols, each after a hyphen.
const CODE_LEN: usize = 20;
const DAY_S: u64 = 86_400;
/// Days count from 1970, and 15 bits of them reach 2059.
const LAST_DAY: u64 = (1 << 15) - 1;

/// A key that the API has only just made may take this long to be known here. So a wrong one is looked at again then.
pub const NEW_KEY_LAG: Duration = panorelay_node::keys::READ_EVERY.saturating_mul(2);

/// What a stream key says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamKey {
    /// The one call that its bearer may publish.
    pub call: CallName,
    /// Whether that call is recorded.
    pub record: bool,
    /// The day, counted from 1970, at whose start it stops admitting cameras.
    expiry_day: u16,
    /// What tells it from the call's other keys. It is not in the text. 0 is none.
    pub(crate) salt: u64,
}

/// What is known of a call beyond its stream keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallTerms {
    /// The salts of the keys that are good.
    pub salts: Vec<u64>,
    /// Whether it takes cameras.
    pub is_open: bool,
    /// When it was ended, in milliseconds since 1970, if that is known and is why it takes none.
    pub ended_ms: Option<u64>,
    /// A number that changes whenever it is ended or opened again. No stream goes on across that.
    pub term: u64,
    /// When its own key stops admitting cameras. The key itself has room only for the day.
    pub expires_s: Option<u64>,
    /// The most pixels around the horizon, if its owner has set that.
    pub width: Option<u16>,
    /// Whether its owner says that its pictures are whole spheres, whatever their proportions.
    pub is_equirectangular: bool,
    /// Whether it has a standby tiler, if its owner has decided that.
    pub standby: Option<bool>,
}

impl Default for CallTerms {
    /// Those of a call of which nothing is known.
    fn default() -> Self {
        Self {
            salts: vec![0],
            is_open: true,
            ended_ms: None,
            term: 0,
            expires_s: None,
            width: None,
            standby: None,
            is_equirectangular: false,
        }
    }
}

/// Looks up a call's terms, without waiting.
pub type TermsOf = dyn Fn(&CallName) -> CallTerms + Send + Sync;

/// What a connection's stream key allows, for as long as the connection lasts.
#[derive(Clone)]
pub struct Admission {
    text: String,
    /// What the text says.
    pub key: StreamKey,
    /// The newest of the cluster's keys under which it has been seen to hold.
    voucher: Option<Secret>,
}

impl Admission {
    /// Checks what a camera sent. The error is for its bearer to read.
    pub fn new(text: &str, keys: &dyn Authority, terms: &TermsOf) -> Result<Self, &'static str> {
        // Taken first, so that keys which change meanwhile cannot vouch for it.
        let voucher = keys.secrets().first().copied();
        let key = StreamKey::verify(text, keys, terms)?;
        if is_revoked(text, keys) {
            return Err("the stream key has been revoked");
        }
        let CallTerms { is_open, expires_s, .. } = terms(&key.call);
        let is_its_expiry = |at: &u64| at.div_ceil(DAY_S) == u64::from(key.expiry_day);
        if expires_s.filter(is_its_expiry).is_some_and(|at| at < keys.now().secs()) {
            return Err("the stream key has expired");
        }
        match is_open {
            true => Ok(Self { text: text.into(), key, voucher }),
            false => Err(
                "the call has been deleted, was never made, or is ended until it is opened again",
            ),
        }
    }

    /// What the camera sent.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// Whether a key that was admitted without the call's terms passes them. It may have expired since, and
    /// its call may have been ended after `last_input_ms`.
    pub fn stands(text: &str, keys: &dyn Authority, terms: &TermsOf, last_input_ms: u64) -> bool {
        let was_open = |it: CallTerms| it.is_open || it.ended_ms > Some(last_input_ms);
        !is_revoked(text, keys)
            && StreamKey::genuine(text, keys, terms).is_ok_and(|key| was_open(terms(&key.call)))
    }

    /// Whether it asks for a recording.
    pub fn records(&self) -> bool {
        self.key.record
    }

    /// If it still holds, a key that admits its stream at any ingest now, although its own may have expired.
    pub fn renew(&mut self, keys: &dyn Authority, terms: &TermsOf) -> Option<String> {
        let tomorrow = Duration::from_secs(keys.now().secs() + DAY_S);
        let key = StreamKey::new(self.key.call.clone(), self.key.record, tomorrow);
        self.holds(keys, terms).then(|| key.salted(self.key.salt).sign(keys))
    }

    /// Whether it still holds. Like a viewer's ticket it outlasts expiry, and a key that is replaced
    /// in steps, but not one that is removed as its successor comes. Ask often, to see each step.
    pub fn holds(&mut self, keys: &dyn Authority, terms: &TermsOf) -> bool {
        if !terms(&self.key.call).salts.contains(&self.key.salt) || is_revoked(&self.text, keys) {
            return false;
        }
        let secrets = keys.secrets();
        let holds = self.voucher.is_some_and(|voucher| secrets.contains(&voucher))
            || StreamKey::verify(&self.text, keys, terms).is_ok();
        self.voucher = secrets.first().copied().filter(|_| holds);
        holds
    }
}

impl StreamKey {
    /// A key that is good until `expiry`, a time since 1970, rounded up to a midnight of UTC.
    pub fn new(call: CallName, record: bool, expiry: Duration) -> Self {
        let expiry_day = expiry.as_secs().div_ceil(DAY_S).min(LAST_DAY) as u16;
        Self { call, record, expiry_day, salt: 0 }
    }

    /// The same key with a salt.
    pub fn salted(&self, salt: u64) -> Self {
        Self { salt, ..self.clone() }
    }

    /// This key with each salt that is good for its call.
    fn candidates(self, terms: &TermsOf) -> impl Iterator<Item = Self> + use<> {
        terms(&self.call).salts.into_iter().map(move |salt| self.salted(salt))
    }

    /// The text to give to a camera.
    pub fn sign(&self, keys: &dyn Authority) -> String {
        self.spell(&keys.secrets()[0])
    }

    /// The text of a key as SRT's stream ID, and as its passphrase.
    pub fn split(text: &str) -> (&str, &str) {
        let hyphen = text.rmatch_indices('-').nth(2);
        hyphen.map_or((text, ""), |(at, _)| (&text[..at], &text[at + 1..]))
    }

    /// The genuine keys that a stream ID may be, or be the start of. They are secret, and may have expired.
    pub(crate) fn completions(
        stream_id: &str,
        keys: &dyn Authority,
        terms: &TermsOf,
    ) -> Vec<String> {
        // The access control syntax names the resource, among words that could pass for one.
        let resource = stream_id.split([',', ':']).find_map(|it| it.strip_prefix("r="));
        let mut claims = words(resource.unwrap_or(stream_id)).map(|word| {
            let texts = [word.to_owned(), format!("{word}-0000-0000-0000")];
            Vec::from_iter(texts.iter().flat_map(|text| Self::readings(text)))
        });
        let (claims, secrets) = (claims.rfind(|it| !it.is_empty()), keys.secrets());
        let claims = claims.into_iter().flatten().flat_map(|(key, _)| key.candidates(terms));
        claims.flat_map(|key| secrets.iter().map(move |it| key.spell(it))).collect()
    }

    fn spell(&self, secret: &Secret) -> String {
        let mac = self.mac(secret);
        let bits = u128::from(self.claims()) << 64 | u128::from(mac);
        let mut text = self.call.to_string();
        for symbol in (0..16).rev() {
            if symbol % 4 == 3 {
                text.push('-');
            }
            text.push(ALPHABET[(bits >> (5 * symbol)) as usize % 32].into());
        }
        text
    }

    /// Checks what a camera sent. The key may stand among other words, as in `live/KEY?a=b` or in
    /// SRT's access control syntax, `#!::r=KEY,m=publish`. The error is for its bearer to read.
    pub fn verify(text: &str, keys: &dyn Authority, terms: &TermsOf) -> Result<Self, &'static str> {
        let key = Self::genuine(text, keys, terms)?;
        let is_in_time = keys.now().secs() < u64::from(key.expiry_day) * DAY_S;
        is_in_time.then_some(key).ok_or("the stream key has expired")
    }

    /// The calls that a text may claim to be a key of, or the start of one, whether or not it is good.
    pub(crate) fn claimed_calls(text: &str) -> impl Iterator<Item = CallName> {
        let texts =
            words(text).flat_map(|word| [word.to_owned(), format!("{word}-0000-0000-0000")]);
        texts.flat_map(|text| Self::readings(&text)).map(|(key, _)| key.call)
    }

    /// Like [`Self::verify`], but the key may have expired.
    fn genuine(text: &str, keys: &dyn Authority, terms: &TermsOf) -> Result<Self, &'static str> {
        let readings = Vec::from_iter(words(text).flat_map(Self::readings));
        if readings.is_empty() {
            return Err("that is not a stream key: one looks like site-7k3m-9xq2-4hd8-tw5c");
        }
        let secrets = keys.secrets();
        let genuine = |(key, mac): (Self, u64)| {
            key.candidates(terms).find(|key| secrets.iter().any(|it| key.mac(it) == mac))
        };
        readings.into_iter().find_map(genuine).ok_or("the stream key is wrong")
    }

    /// What a word may claim. A phone's keyboard capitalises the first letter.
    fn readings(word: &str) -> impl Iterator<Item = (Self, u64)> + use<> {
        let [typed, lowered] = [word, &word.to_ascii_lowercase()].map(Self::parse);
        let lowered = lowered.filter(|it| Some(it) != typed.as_ref());
        typed.into_iter().chain(lowered)
    }

    /// What a word of ASCII claims, and its MAC.
    fn parse(word: &str) -> Option<(Self, u64)> {
        let (call, code) = word.split_at(word.len().checked_sub(CODE_LEN)?);
        let mut bits = 0u128;
        for group in code.as_bytes().chunks(5) {
            for symbol in group.strip_prefix(b"-")? {
                let symbol = match symbol.to_ascii_lowercase() {
                    b'o' => b'0',
                    b'i' | b'l' => b'1',
                    other => other,
                };
                bits = bits << 5 | ALPHABET.iter().position(|&it| it == symbol)? as u128;
            }
        }
        let (record, expiry_day) = (bits >> 64 & 1 == 1, (bits >> 65) as u16);
        Some((Self { call: call.parse().ok()?, record, expiry_day, salt: 0 }, bits as u64))
    }

    fn claims(&self) -> u16 {
        self.expiry_day << 1 | u16::from(self.record)
    }

    fn mac(&self, secret: &Secret) -> u64 {
        let key = blake3::derive_key("panorelay 1 stream keys", secret);
        let salt = if self.salt == 0 { String::new() } else { format!(" {}", self.salt) };
        let text = format!("{} {}{salt}", self.call, self.claims());
        let hash = blake3::keyed_hash(&key, text.as_bytes());
        u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

fn is_revoked(text: &str, keys: &dyn Authority) -> bool {
    words(text).any(|word| keys.is_stream_key_revoked(word))
}

fn words(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric() && c != '-' && c != '_')
}

#[cfg(test)]
mod tests {
    use panorelay_node::keys::Keys;

    use super::*;

    const UNKNOWN: &TermsOf = &|_| CallTerms::default();

    fn key(keys: &Keys, valid_s: i64) -> StreamKey {
        let expiry = Duration::from_secs(keys.now().secs().saturating_add_signed(valid_s));
        StreamKey::new("site-2".parse().unwrap(), true, expiry)
    }

    #[test]
    fn a_key_is_read_however_a_camera_wraps_it_or_a_person_types_it() {
        let keys = Keys::parse(&Keys::generate()).unwrap();
        let (key, text) = (key(&keys, 60), key(&keys, 60).sign(&keys));
        let misread = text.to_uppercase().replace('0', "O").replace('1', "l");
        let named = format!("#!::bmd_name=Studio-ATEM-Mini-East-Wing,r={text},m=publish");
        for sent in [
            &named,
            &text,
            &misread,
            &format!("live/{text}?a=b"),
            &format!("#!::m=publish,r={text}"),
        ] {
            assert_eq!(StreamKey::verify(sent, &keys, UNKNOWN), Ok(key.clone()), "{sent}");
        }
    }

    #[test]
    fn the_start_of_a_key_admits_nobody_and_is_completed_under_each_of_the_clusters_keys() {
        let [old, new] = [(); 2].map(|()| Keys::generate());
        let keys = Keys::parse(&old).unwrap();
        let text = key(&keys, 60).sign(&keys);
        let (start, rest) = StreamKey::split(&text);
        assert_eq!((start.len(), rest.len()), ("site-2-7k3m".len(), 14));
        assert!(StreamKey::verify(start, &keys, UNKNOWN).is_err());
        let both = Keys::parse(&format!("{new}\n{old}")).unwrap();
        for id in [start, &text, &format!("live/{start}"), &format!("#!::r={start},u=East-Wing")] {
            assert!(StreamKey::completions(id, &both, UNKNOWN).contains(&text), "{id}");
        }
    }

    #[test]
    fn an_altered_foreign_or_expired_key_is_refused() {
        let [keys, others] = [(); 2].map(|()| Keys::parse(&Keys::generate()).unwrap());
        let text = key(&keys, 60).sign(&keys);
        for at in 0..text.len() {
            let mut altered = text.clone();
            altered.replace_range(at..=at, if &text[at..=at] == "7" { "8" } else { "7" });
            assert!(StreamKey::verify(&altered, &keys, UNKNOWN).is_err(), "{altered}");
        }
        assert_eq!(StreamKey::verify(&text, &others, UNKNOWN), Err("the stream key is wrong"));
        let expired = key(&keys, -86_400).sign(&keys);
        assert_eq!(StreamKey::verify(&expired, &keys, UNKNOWN), Err("the stream key has expired"));
    }

    #[test]
    fn a_calls_key_stops_admitting_at_its_expiry_and_not_at_the_midnight_after() {
        let keys = Keys::parse(&Keys::generate()).unwrap();
        let terms = CallTerms { expires_s: Some(keys.now().secs() - 1), ..CallTerms::default() };
        let key = StreamKey::new(
            "site".parse().unwrap(),
            true,
            Duration::from_secs(terms.expires_s.unwrap()),
        );
        let admission = Admission::new(&key.sign(&keys), &keys, &move |_| terms.clone());
        assert_eq!(admission.err(), Some("the stream key has expired"));
    }

    #[test]
    fn an_ingest_whose_clock_is_behind_judges_and_renews_keys_by_the_majority() {
        use panorelay_node::wall_clock::{WallClock, since_boot};
        use panorelay_proto::units::TimeDelta;
        use panorelay_proto::wall_clock::Estimate;

        let clock = &*Box::leak(Box::<WallClock>::default());
        let keys = Keys::parse(&Keys::generate()).unwrap().with_clock(clock);
        let old = key(&keys, 60).sign(&keys);
        let mut admission = Admission::new(&old, &keys, UNKNOWN).unwrap();
        let noon_s = (keys.now().secs() / DAY_S + 4) * DAY_S + DAY_S / 2;
        clock.set(Some(Estimate::of(TimeDelta::secs(noon_s as f64) - since_boot())));
        assert_eq!(Admission::new(&old, &keys, UNKNOWN).err(), Some("the stream key has expired"));
        let renewed = admission.renew(&keys, UNKNOWN).unwrap();
        assert!(Admission::new(&renewed, &keys, UNKNOWN).is_ok());
        for (at, is_good) in [(noon_s - 1800, false), (noon_s + 1800, true)] {
            let key = StreamKey::new("site".parse().unwrap(), true, Duration::from_secs(at));
            let terms =
                move |_: &CallName| CallTerms { expires_s: Some(at), ..CallTerms::default() };
            assert_eq!(Admission::new(&key.sign(&keys), &keys, &terms).is_ok(), is_good);
        }
    }

    #[test]
    fn a_key_that_the_key_file_revokes_admits_nobody_in_any_spelling_and_puts_its_camera_out() {
        let secret = Keys::generate();
        let keys = Keys::parse(&secret).unwrap();
        let [text, other] = [60, 200_000].map(|valid_s| key(&keys, valid_s).sign(&keys));
        let mut admission = Admission::new(&text, &keys, UNKNOWN).unwrap();
        keys.replace(Keys::parse(&format!("{secret}\nrevoked {text}")).unwrap());
        assert!(!admission.holds(&keys, UNKNOWN));
        let misread = text.to_uppercase().replace('0', "O").replace('1', "l");
        for sent in [&text, &misread, &format!("live/{text}?a=b")] {
            let refusal = Admission::new(sent, &keys, UNKNOWN).err();
            assert_eq!(refusal, Some("the stream key has been revoked"));
        }
        assert!(Admission::new(&other, &keys, UNKNOWN).is_ok());
    }

    #[test]
    fn a_salted_key_holds_only_while_its_call_has_that_salt() {
        let keys = Keys::parse(&Keys::generate()).unwrap();
        let with =
            |salt| move |_: &CallName| CallTerms { salts: vec![salt], ..CallTerms::default() };
        let text = key(&keys, 60).salted(7).sign(&keys);
        let mut admission = Admission::new(&text, &keys, &with(7)).unwrap();
        assert!(admission.records() && admission.holds(&keys, &with(7)));
        assert!(StreamKey::completions(StreamKey::split(&text).0, &keys, &with(7)).contains(&text));
        assert!(StreamKey::verify(&text, &keys, UNKNOWN).is_err());
        assert!(!admission.holds(&keys, &with(8)));
    }
}
