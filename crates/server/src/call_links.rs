//! The tokens of a call's links.

use panorelay_control::Call;
use panorelay_node::keys::{Keys, signed_part};
use panorelay_proto::access::{Authority, Right, Withdrawal};
use panorelay_proto::call::CallName;

/// Gives the guide's or the viewers' link a new token. Those who came by the old one stay.
pub fn replace(call: &mut Call, name: &CallName, right: Right, keys: &Keys) {
    let new = signed_part(&keys.issue_link(name, right, call.expires_s)).to_owned();
    let token = if right == Right::Guide { &mut call.guide_token } else { &mut call.viewer_token };
    call.rules.withdraw(&std::mem::replace(token, new), Withdrawal::Replaced);
}

/// The rights of a call's links that have been withdrawn, as by the key file.
pub fn dead(call: &Call, name: &CallName, keys: &Keys) -> Vec<Right> {
    let links = [(&call.viewer_token, Right::Speak), (&call.guide_token, Right::Guide)];
    let is_dead =
        |token: &str| keys.withdrawal(&keys.complete(token), name, Right::Watch).is_some();
    let dead = links.into_iter().filter(|(token, _)| !call.rules.deleted && is_dead(token));
    dead.map(|(_, right)| right).collect()
}
