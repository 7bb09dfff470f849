//! `--set` and `panorelay params`: the policies' constants, for experiments.

use std::process::ExitCode;

use panorelay_proto::params::{self, Policy};

use crate::failure::{Outcome, bad_input};
use crate::output::answer;

/// Every policy that `--set` can reach.
#[rustfmt::skip]
const POLICIES: &[Policy] = &[
    // The viewer.
    panorelay_client::viewer::params::POLICY,
    panorelay_client::dialer_params::POLICY,
    panorelay_client::playout::params::POLICY,

    // The camera.
    panorelay_client::camera::params::POLICY,

    // Congestion control.
    panorelay_cc::trunk::params::POLICY,
    panorelay_cc::params::POLICY,

    // What a relay sends to a viewer.
    panorelay_relay::feed::planner_params::POLICY,
    panorelay_relay::feed::PRICES_POLICY,
    panorelay_relay::feed::ORIGINAL_POLICY,
    panorelay_relay::feed::RECOVERY_POLICY,

    // The rest of a relay.
    panorelay_relay::admission::params::POLICY,
    panorelay_proto::overload::POLICY,
    panorelay_relay::params::cpu::POLICY,
    panorelay_relay::params::egress::POLICY,
    panorelay_relay::params::peers::POLICY,
    panorelay_relay::params::replay::POLICY,
    panorelay_relay::params::posts::POLICY,
    panorelay_relay::params::room::POLICY,
    panorelay_relay::params::session::POLICY,

    // QUIC.
    panorelay_node::transport::params::POLICY,

    // Recording.
    panorelay_recorder::params::POLICY,
    panorelay_catalog::POLICY,
    panorelay_server::EVENTS_POLICY,

    // Ingest.
    panorelay_ingest::params::POLICY,

    // Encoding.
    panorelay_media::params::POLICY,
];

/// Applies the overrides of `--set` to this process.
pub fn apply(overrides: &[String]) -> anyhow::Result<()> {
    params::apply(POLICIES, overrides).map_err(bad_input)
}

pub fn print() -> Outcome {
    for policy in POLICIES {
        for param in (policy.describe)() {
            answer!("{}.{}={}\n    {}", policy.name, param.name, param.value, param.doc);
        }
    }
    Ok(ExitCode::SUCCESS)
}
