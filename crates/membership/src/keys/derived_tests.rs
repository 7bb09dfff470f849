use panorelay_proto::access::Authority;
use panorelay_proto::unit::TakeId;

use super::claims::unverified;
use super::*;

const HOUR: Duration = Duration::from_secs(3600);

fn hall() -> CallName {
    "hall".parse().unwrap()
}

fn derive(keys: &Keys, asker: &str) -> String {
    keys.derive(asker, (&hall(), TakeId(5)), 5..=9, u64::MAX, Some(0)).unwrap()
}

#[test]
fn a_derived_token_plays_no_more_and_no_longer_than_its_askers() {
    let keys = Keys::parse(&Keys::generate()).unwrap();
    let expires_s = keys.now().secs() + 60;
    let token = derive(&keys, &keys.issue_share((&hall(), TakeId(6)), 6..=20, expires_s, true));
    assert_eq!(keys.check_replay(&token, &hall(), TakeId(6)), Ok(()));
    assert_eq!(keys.playable_ranks(&token), Some(6..=9));
    assert_eq!(unverified(&token).unwrap().exp, expires_s.into());
    assert!(only_plays(&token));
}

#[test]
fn the_key_file_withdraws_a_derived_token_with_its_askers_token_or_key() {
    let [old, new] = [(); 2].map(|()| Keys::generate());
    let asker = Keys::parse(&old).unwrap().issue(None, &[Right::Administer], HOUR);
    for (file, withdrawal) in [
        (format!("{new}\n{old}"), None),
        (format!("{new}\n{old}\n{REVOKED}{asker}"), Some(Withdrawal::Revoked)),
        (new.clone(), Some(Withdrawal::KeyRemoved)),
    ] {
        let keys = Keys::parse(&format!("{new}\n{old}")).unwrap();
        let token = derive(&keys, &asker);
        keys.replace(Keys::parse(&file).unwrap());
        assert_eq!(keys.withdrawal(&token, &hall(), Right::Replay), withdrawal);
        assert_eq!(keys.check(&token, &hall(), Right::Replay).is_ok(), withdrawal.is_none());
    }
}
