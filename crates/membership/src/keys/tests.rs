use jsonwebtoken::{EncodingKey, Header};
use panorelay_proto::access::{Authority, EXPIRED};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wall_clock::Estimate;
use panorelay_transport::wall_clock::machine_setting;

use super::ring::READS_TO_LIFT;
use super::*;

const KEY: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";
const HOUR: Duration = Duration::from_secs(3600);

fn hall() -> CallName {
    "hall".parse().unwrap()
}

fn signed(algorithm: Algorithm, claims: serde_json::Value) -> String {
    let key = EncodingKey::from_secret(KEY.as_bytes()).unwrap();
    jsonwebtoken::encode(&Header::new(algorithm), &claims, &key).unwrap()
}

fn change_rules(keys: &Keys, name: &CallName, change: fn(&mut panorelay_control::CallRules)) {
    let old = keys.calls().get(name).unwrap_or_default();
    let mut call = panorelay_control::Call::clone(&old);
    change(&mut call.rules);
    call.mark_changes(&old, old.version + 1);
    keys.calls().absorb(name, call.into());
}

#[test]
fn a_token_gives_only_its_rights_in_only_its_call() {
    let keys = Keys::parse(KEY).unwrap();
    let token = keys.issue(Some(&hall()), &[Right::Watch, Right::Administer], HOUR);
    let gives = |call, right| keys.verify(&token, call, right).is_ok();
    let named = keys.issue_to(Bearer::named("eve"), &Scope::Every, &[Right::Watch], HOUR);
    assert_eq!([keys.viewer(&token), keys.viewer(&named)], [None, Some("eve".into())]);
    let (hall, yard) = (hall(), "yard".parse().unwrap());
    assert!(gives(Some(&hall), Right::Watch) && gives(Some(&hall), Right::Read));
    assert!(!gives(Some(&hall), Right::Publish) && !gives(Some(&hall), Right::Peer));
    assert!(!gives(Some(&yard), Right::Watch) && !gives(None, Right::Monitor));
    assert_eq!(keys.check(&keys.peer_token(), &yard, Right::Peer), Ok(()));
    assert!(keys.check(&keys.peer_token(), &yard, Right::Watch).is_err());
}

#[test]
fn a_token_that_has_expired_still_names_its_viewer() {
    let claims = serde_json::json!({"call": "*", "right": "watch", "exp": 9, "viewer": "eve"});
    let token = signed(Algorithm::HS256, claims);
    let keys = Keys::parse(KEY).unwrap();
    assert_eq!(keys.viewer(&token), Some("eve".into()));
}

#[test]
fn forged_stale_and_incomplete_tokens_are_refused() {
    use serde_json::json;
    let keys = Keys::parse(KEY).unwrap();
    let soon = keys.now().secs() + 60;
    let why = |token: &str, right| keys.check(token, &hall(), right).unwrap_err();
    let watch = |claims| why(&signed(Algorithm::HS256, claims), Right::Watch);
    assert!(watch(json!({"call": "hall", "right": "watch", "exp": 9})).contains("expired"));
    assert!(watch(json!({"call": "hall", "right": "watch"})).contains("exp"));
    assert!(
        watch(json!({"call": "*", "right": "watch", "exp": soon, "nbf": soon})).contains("yet")
    );

    let good = json!({"call": "*", "right": ["watch", "peer"], "exp": soon as f64 + 0.5});
    let token = signed(Algorithm::HS256, good.clone());
    assert_eq!(keys.check(&token, &hall(), Right::Watch), Ok(()));
    assert!(why(&token, Right::Peer).contains("not signed with a key"));
    assert!(why(&signed(Algorithm::HS384, good), Right::Watch).contains("HS256"));
    let algorithm_none = format!("eyJhbGciOiJub25lIn0.{}.", token.split('.').nth(1).unwrap());
    assert!(why(&algorithm_none, Right::Watch).contains("HS256"));
}

#[test]
fn a_revoked_or_replaced_token_admits_nobody_and_its_replacement_does() {
    let old = Keys::parse(KEY).unwrap().issue(Some(&hall()), &[Right::Speak], HOUR);
    for word in [REVOKED, REPLACED] {
        let keys = Keys::parse(&format!("{KEY}\n{word}{old}")).unwrap();
        assert!(
            keys.check(&old, &hall(), Right::Watch).is_err_and(|why| why.contains(word.trim()))
        );
        let new = keys.issue_link(&hall(), Right::Speak, keys.now().secs() + HOUR.as_secs());
        assert_eq!(keys.check(&new, &hall(), Right::Speak), Ok(()));
    }
}

#[test]
fn a_revocation_outranks_a_replacement_in_either_order_and_each_change_is_counted() {
    let keys = Keys::parse(KEY).unwrap();
    let token = keys.issue(Some(&hall()), &[Right::Speak], HOUR);
    let after = |words: [&str; 2]| {
        let [first, second] = words.map(|word| format!("{word}{token}"));
        keys.replace(Keys::parse(&format!("{KEY}\n{first}\n{second}")).unwrap());
        (keys.withdrawal(&token, &hall(), Right::Watch).unwrap(), keys.generation())
    };
    assert_eq!(after([REPLACED; 2]), (Withdrawal::Replaced, 1));
    assert_eq!(after([REPLACED, REVOKED]), (Withdrawal::Revoked, 2));
    assert_eq!(after([REVOKED, REPLACED]), (Withdrawal::Revoked, 2));
}

#[test]
fn a_revocation_and_a_removed_key_withdraw_a_token_and_its_expiry_does_not() {
    let claims = serde_json::json!({"call": "hall", "right": "watch", "exp": 9});
    let token = signed(Algorithm::HS256, claims);
    let files = [KEY.into(), format!("{KEY}\n{REVOKED}{token}"), Keys::generate()];
    assert_eq!(
        files.map(|text| Keys::parse(&text).unwrap().withdrawal(&token, &hall(), Right::Watch)),
        [None, Some(Withdrawal::Revoked), Some(Withdrawal::KeyRemoved)]
    );
}

#[test]
fn every_key_verifies_and_the_first_signs() {
    let new = Keys::generate();
    let [old, both, new] = [KEY.into(), format!("# new\n{new}\n\n{KEY}\n"), new]
        .map(|text: String| Keys::parse(&text).unwrap());
    let accepts = |verifier: &Keys, signer: &Keys| {
        verifier.check(&signer.peer_token(), &hall(), Right::Peer).is_ok()
    };
    assert!(accepts(&both, &old) && accepts(&new, &both) && !accepts(&new, &old));
    assert!(Keys::parse("hunter2").is_err_and(|why| !why.contains("hunter2")));
    assert!(Keys::parse("").is_err());
}

#[test]
fn a_token_for_a_prefix_gives_nothing_outside_it() {
    let keys = Keys::parse(KEY).unwrap();
    let token =
        keys.issue_to(Default::default(), &"acme_*".parse().unwrap(), &[Right::Administer], HOUR);
    let gives = |call: &str| keys.verify(&token, call.parse().ok().as_ref(), Right::Read).is_ok();
    assert_eq!(["acme_1", "acme", "acme2_1", "x-acme_1"].map(gives), [true, false, false, false]);
    assert!(keys.verify(&token, None, Right::Monitor).is_err());
}

#[test]
fn a_calls_rules_revoke_a_name_for_its_camera_too_and_leave_other_calls_alone() {
    let keys = Keys::parse(KEY).unwrap();
    let rights = [Right::Watch, Right::Publish];
    let [here, elsewhere] = ["hall", "yard"]
        .map(|call| keys.issue_to(Bearer::named("eve"), &call.parse().unwrap(), &rights, HOUR));
    change_rules(&keys, &hall(), |rules| rules.revoked_viewers.insert("eve".into()));
    assert_eq!(keys.withdrawal(&here, &hall(), Right::Publish), Some(Withdrawal::Revoked));
    let unnamed = keys.issue(Some(&hall()), &rights, HOUR);
    assert_eq!(keys.check(&unnamed, &hall(), Right::Publish), Ok(()));
    assert_eq!(
        (keys.withdrawal(&elsewhere, &"yard".parse().unwrap(), Right::Watch), keys.generation()),
        (None, 1)
    );
    assert!(keys.check(&here, &hall(), Right::Watch).is_err());
    keys.replace(Keys::parse(&Keys::generate()).unwrap());
    assert_eq!(keys.withdrawal(&here, &hall(), Right::Watch), Some(Withdrawal::Revoked));
}

/// Keys whose clock is so many hours ahead of this machine's.
fn keys_ahead_by(hours: i64) -> Keys {
    let clock = Box::leak(Box::<WallClock>::default());
    clock.set(Some(Estimate::of(machine_setting() + TimeDelta::ms(hours * 3_600_000))));
    Keys::parse(KEY).unwrap().with_clock(clock)
}

#[test]
fn a_relay_that_has_found_its_wall_clock_to_be_behind_is_believed_by_the_others() {
    let check = |by: Keys| keys_ahead_by(0).check(&by.peer_token(), &hall(), Right::Peer);
    let behind = keys_ahead_by(-1);
    let own = behind.clock.estimate();
    behind.clock.set(Some(own.revised(own.setting, &[Some(machine_setting())])));
    assert_eq!(check(behind), Ok(()));
    assert_eq!(check(keys_ahead_by(-1)), Err(EXPIRED.into()));
}

#[test]
fn of_two_clocks_that_have_never_agreed_the_later_says_what_has_expired() {
    let (right, slow) = (keys_ahead_by(0), keys_ahead_by(-1));
    let (own, later) = (slow.clock.estimate(), Some(machine_setting()));
    let check = |exp_s: i64| {
        let exp = right.now().secs().saturating_add_signed(exp_s);
        let claims = serde_json::json!({"call": "hall", "right": "watch", "exp": exp});
        slow.check(&signed(Algorithm::HS256, claims), &hall(), Right::Watch)
    };
    slow.clock.set(Some(own.revised(own.setting, &[later, None])));
    assert_eq!([-600, 600].map(check), [Err(EXPIRED.into()), Ok(())]);
    assert_eq!(slow.check(&slow.peer_token(), &hall(), Right::Peer), Ok(()));
    // A third clock outvotes the later one, even if most are silent.
    let others = [later, Some(own.setting), None, None, None, None];
    slow.clock.set(Some(own.revised(own.setting, &others)));
    assert_eq!(check(-600), Ok(()));
}

#[test]
fn a_token_is_judged_by_the_clusters_clock_whatever_the_machines_reads() {
    for hours in [-2, 2] {
        let keys = keys_ahead_by(hours);
        let check = |nbf_s: i64, exp_s: i64| {
            let [nbf, exp] = [nbf_s, exp_s].map(|it| keys.now().secs().saturating_add_signed(it));
            let claims =
                serde_json::json!({"call": "hall", "right": "watch", "nbf": nbf, "exp": exp});
            keys.check(&signed(Algorithm::HS256, claims), &hall(), Right::Watch)
        };
        assert_eq!(check(-60, 60), Ok(()));
        assert_eq!(check(-120, -60), Err(EXPIRED.into()));
        assert_eq!(check(60, 120), Err("the token is not valid yet".into()));
    }
}

#[test]
fn a_revoked_name_loses_the_call_and_its_recordings_whatever_its_tokens_scope() {
    let keys = Keys::parse(KEY).unwrap();
    let call = "acme_hall".parse().unwrap();
    change_rules(&keys, &call, |rules| rules.revoked_viewers.insert("eve".into()));
    for scope in ["acme_hall", "acme_*", "*"] {
        let rights = [Right::Guide, Right::Publish, Right::Administer];
        let token = keys.issue_to(Bearer::named("eve"), &scope.parse().unwrap(), &rights, HOUR);
        for right in
            rights.into_iter().chain([Right::Watch, Right::Replay, Right::Read, Right::Note])
        {
            assert!(keys.check(&token, &call, right).is_err(), "{scope} {right}");
            assert_eq!(keys.withdrawal(&token, &call, right), Some(Withdrawal::Revoked));
        }
    }
}

#[test]
fn a_deleted_call_loses_all_its_viewers_and_keeps_its_owner() {
    let keys = Keys::parse(KEY).unwrap();
    change_rules(&keys, &hall(), |rules| rules.deleted = true);
    let viewer = keys.issue(None, &[Right::Watch], HOUR);
    assert_eq!(keys.withdrawal(&viewer, &hall(), Right::Watch), Some(Withdrawal::Revoked));
    let rights = [Right::Administer, Right::Guide];
    let owner = keys.issue(Some(&hall()), &rights, HOUR);
    assert_eq!(keys.owned(&owner, &rights), Ok(Scope::Call(hall())));
}

#[test]
fn no_prefix_covers_another_customers_calls() {
    let keys = Keys::parse(KEY).unwrap();
    let covers = |prefix: &str| {
        let claims =
            serde_json::json!({"call": prefix, "right": "read", "exp": keys.now().secs() + 60});
        keys.check(
            &signed(Algorithm::HS256, claims),
            &"acme-eu_board_1".parse().unwrap(),
            Right::Read,
        )
    };
    assert_eq!(covers("acme-eu_*"), Ok(()));
    assert!(covers("acme_*").is_err() && covers("acme-e_*").is_err());
    for prefix in ["acme-*", "acme*", "acme-eu_board_*", "acme-eu_b*"] {
        assert!(
            covers(prefix).unwrap_err().contains("must end in its only underscore"),
            "{prefix}"
        );
    }
}

#[test]
fn a_half_written_file_lifts_no_revocation_and_one_that_stays_so_does() {
    let token = Keys::parse(KEY).unwrap().issue(Some(&hall()), &[Right::Watch], HOUR);
    let whole = format!("{KEY}\n{REVOKED}{token}");
    let keys = Keys::parse(&whole).unwrap();
    let admits_after = |text: &str| {
        keys.replace(Keys::parse(text).unwrap());
        keys.check(&token, &hall(), Right::Watch).is_ok()
    };
    for _ in 0..2 {
        assert!(!admits_after(&whole));
        assert!((0..READS_TO_LIFT).all(|_| !admits_after(KEY)));
    }
    assert_eq!(keys.generation(), 0);
    assert!(admits_after(KEY));
}

#[test]
fn a_token_is_good_from_a_fractional_nbf_and_not_after_its_expiry() {
    let keys = Keys::parse(KEY).unwrap();
    let now = keys.now().secs() as f64;
    let check = |nbf: f64, exp: f64| {
        let claims = serde_json::json!({"call": "hall", "right": "watch", "nbf": nbf, "exp": exp});
        keys.check(&signed(Algorithm::HS256, claims), &hall(), Right::Watch)
    };
    assert_eq!(check(now + 1.9, now + 60.0), Ok(()));
    assert_eq!(check(now - 60.0, now - 1.0), Err(EXPIRED.into()));
}

#[test]
fn each_token_of_a_viewer_is_new() {
    let keys = Keys::parse(KEY).unwrap();
    let issue = || keys.issue_to(Bearer::named("ann"), &Scope::Every, &[Right::Watch], HOUR);
    assert_ne!(issue(), issue());
}

#[test]
fn a_share_link_never_was_a_viewers() {
    let keys = Keys::parse(KEY).unwrap();
    assert!(keys.has_signed(&keys.issue_link(&hall(), Right::Speak, 9)));
    assert!(!keys.has_signed(&keys.issue_share((&hall(), TakeId(1)), 1..=1, 9, true)));
}

#[test]
fn revoking_the_links_of_listings_ends_those_of_release_0_5_and_no_share() {
    let keys = Keys::parse(KEY).unwrap();
    let (now_ms, expires_s) = (keys.now().ms(), keys.now().secs() + 3600);
    let [of_listing, old_share] = ["a", "b"].map(|jti| {
        let claims = serde_json::json!({
            "call": "hall", "right": "replay", "exp": expires_s, "recording": 5, "ranks": [5, 9], "jti": jti
        });
        signed(Algorithm::HS256, claims)
    });
    // This relay's copy of the record lacks it so far.
    let new_share = keys.issue_share((&hall(), TakeId(5)), 5..=9, expires_s, false);
    let play = || {
        [&of_listing, &old_share, &new_share]
            .map(|it| keys.check_replay(it, &hall(), TakeId(5)).is_ok())
    };
    let (id, token, ranks) = ("b".into(), signed_part(&old_share).into(), Some(5..=9));
    let (old, mut call) = <(panorelay_control::Call, panorelay_control::Call)>::default();
    call.shares.push(panorelay_control::Share {
        id,
        recording: TakeId(5),
        ranks,
        token,
        expires_s,
    });
    call.mark_changes(&old, 1);
    keys.calls().absorb(&hall(), call.clone().into());
    assert_eq!(play(), [true; 3]);
    let old = call.clone();
    call.rules.derived.revoke(now_ms);
    call.mark_changes(&old, 2);
    keys.calls().absorb(&hall(), call.into());
    assert_eq!(play(), [false, true, true]);
}
