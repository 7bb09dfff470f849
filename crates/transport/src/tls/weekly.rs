//! The certificate that a relay shows to browsers when no authority vouches for it.
//!
//! A browser pins a certificate by its hash, and only if that is valid for under 14 days. But
//! member lists and open pages must name a relay for months. So each week's certificate follows
//! from the relay's public key alone, and a page works out the hash for itself
//! (`web/src/net/certificate.ts`). Nobody checks its signature, which is a constant: the handshake
//! proves that the relay holds the key.

use rustls::pki_types::CertificateDer;
use time::{Duration, OffsetDateTime};

/// How far a viewer's clock may be from the relay's.
const MARGIN: Duration = Duration::days(3);

/// A key on the curve P-256 as DER, the one kind that all browsers pin.
pub type PublicKey = [u8; 91];

/// The certificate for the week that holds `now`. Weeks are counted from 1970.
pub fn certificate(key: &PublicKey, now: OffsetDateTime) -> CertificateDer<'static> {
    const ECDSA_WITH_SHA256: &str = "300a06082a8648ce3d040302";
    const NAME: &str = "30143112301006035504030c0970616e6f72656c6179";
    // Chromium reads no certificate that has no extension.
    const NO_AUTHORITY: &str = "a30d300b30090603551d1304023000";
    let week = (now - OffsetDateTime::UNIX_EPOCH).whole_weeks();
    let start = OffsetDateTime::UNIX_EPOCH + Duration::weeks(week);
    let (from, until) = (date(start - MARGIN), date(start + Duration::WEEK + MARGIN));
    let key = hex::encode(key);
    let serial = format!("020701{:04x}{}", week as u16, &key[key.len() - 8..]);
    let body = format!("a003020102{serial}{ECDSA_WITH_SHA256}{NAME}301e{from}{until}{NAME}{key}");
    let whole =
        format!("3081ea3081d0{body}{NO_AUTHORITY}{ECDSA_WITH_SHA256}0309003006020101020101");
    hex::decode(whole).expect("it is all hexadecimal").into()
}

/// A midnight as a UTCTime.
fn date(time: OffsetDateTime) -> String {
    let (year, month, day) = time.to_calendar_date();
    let text = format!("{:02}{:02}{day:02}000000Z", year % 100, u8::from(month));
    format!("170d{}", hex::encode(text))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::Fingerprint;

    #[test]
    fn whenever_it_is_shown_it_has_days_to_run_and_under_fourteen_in_all() {
        let day = |day| OffsetDateTime::UNIX_EPOCH + Duration::days(day);
        let says = |now, dates: &str| {
            let bytes = certificate(&[7; 91], day(now));
            String::from_utf8_lossy(&bytes).replace("000000Z\x17\r", " ").contains(dates)
        };
        assert!(says(20_818, "261228 270110") && says(20_824, "261228 270110"));
        assert!(says(20_825, "270104 270117"));
        assert!(says(21_818, "290917 290930"));
    }

    /// `web/test/weekly.test.ts` expects the same.
    #[test]
    fn its_hash_is_the_one_that_pages_work_out() {
        let now = OffsetDateTime::from_unix_timestamp(1_800_000_000).unwrap();
        assert_eq!(
            Fingerprint::of(&certificate(&[7; 91], now)).to_string(),
            "00120675a334b7194a9809d183b3c1dce535ceafc27f16467aeebcb4ecc791fb"
        );
    }
}
