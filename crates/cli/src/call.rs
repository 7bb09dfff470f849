//! `panorelay call`: how one call stands, and the owner's orders about it.

use std::time::Duration;

use anyhow::anyhow;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use panorelay_node::http::Client;
use panorelay_proto::call::CallName;
use panorelay_proto::room::Order;

use crate::failure::Outcome;
use crate::options::Cluster;
use crate::output::{answer, complain};

/// A relay answers within three seconds, unless it is stuck.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Lock, unlock, end or reopen a call, and print how it stands as JSON
#[derive(clap::Args)]
#[command(mut_arg("entries", |entries| {
    entries.long("http").env("PANORELAY_HTTP").help("The HTTP addresses of some relays, with commas")
}))]
pub struct Args {
    /// The call's name
    call: CallName,
    /// What to do. An ended call lets nobody in until it is opened
    #[arg(value_parser = PossibleValuesParser::new(["lock", "unlock", "end", "open"])
        .try_map(|word| serde_json::from_value::<Order>(word.into())))]
    order: Option<Order>,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(Args { call, order, cluster }: Args) -> Outcome {
    let client = Client { trust: cluster.trust()?, token: cluster.token.clone(), timeout: TIMEOUT };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut failures = Vec::new();
    for relay in cluster.addresses()? {
        let answer = match order {
            Some(order) => runtime.block_on(client.order_in_time(relay, &call, order)),
            None => runtime.block_on(client.order(relay, &call, None)),
        };
        match answer {
            Ok(state) => {
                answer!("{}", serde_json::to_string(&state)?);
                // Tokens alone can make a call, and it can be locked beforehand, so no name can be refused.
                let has_camera =
                    || runtime.block_on(client.get(relay, &format!("/calls/{call}/has-camera")));
                if matches!(order, Some(Order::End | Order::Lock))
                    && has_camera().is_ok_and(|it| it == "false")
                {
                    complain!(
                        "No camera is live in {call}, so the order holds for its next use. If you meant a running call, check its name."
                    );
                }
                return Ok(std::process::ExitCode::SUCCESS);
            }
            Err(error) => failures.push(format!("{relay}: {error}")),
        }
    }
    Err(anyhow!(failures.join("; ")))
}
