//! `panorelay up`: a cluster of separate processes on this machine.

use std::process::ExitCode;
use std::{env, io, thread};

use anyhow::ensure;
use console::style;
use panorelay_node::local::{LocalCluster, Plan};
use panorelay_proto::access::Right;
use panorelay_proto::units::Rate;

use crate::failure::Outcome;
use crate::options;
use crate::output::say;
use crate::signals::{ASK_EVERY, Stop};

/// Start a cluster on this machine, until Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// How many relays. It takes two to survive the loss of one
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=200))]
    relays: u16,
    /// Shards in each relay
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: u16,
    /// The most that each relay sends
    #[arg(long, value_name = "MBPS", default_value = "10000", value_parser = options::mbps)]
    egress_mbps: Rate,
}

pub fn run(args: Args) -> Outcome {
    let stop = Stop::listen()?;
    let folder = tempfile::Builder::new().prefix("panorelay-").tempdir()?;
    let plan = Plan::new(env::current_exe()?, folder.path().into(), args.relays.into());
    let plan = Plan { threads: args.threads.into(), egress: args.egress_mbps, keyed: true, ..plan };
    let mut cluster = LocalCluster::start(plan)?;
    describe(&cluster)?;

    let mut running: Vec<usize> = (0..args.relays.into()).collect();
    while !stop.is_asked() {
        for relay in running.extract_if(.., |&mut relay| !cluster.is_running(relay)) {
            say!("Relay {relay} has ended.");
        }
        ensure!(!running.is_empty(), "no relay is left");
        thread::sleep(ASK_EVERY);
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(cluster: &LocalCluster) -> io::Result<()> {
    let token = cluster.token(&[Right::Publish, Right::Guide, Right::Administer])?;
    let program = env::args().next().unwrap_or_else(|| "panorelay".into());
    let entries: Vec<_> = cluster.entries().iter().map(ToString::to_string).collect();
    say!("{}\n", style("The cluster is up.").bold().green());
    say!("{}", style("  relay  process  address          page").dim());
    for (relay, entry) in entries.iter().enumerate() {
        let (pid, http) = (cluster.pid(relay), cluster.http(relay));
        say!("  {relay:>5}  {pid:>7}  {entry:<15}  http://{http}/");
    }
    say!("\nIn other terminals:\n");
    say!("  export PANORELAY_RELAY={}", entries.join(","));
    let pages: Vec<_> = (0..entries.len()).map(|relay| cluster.http(relay).to_string()).collect();
    say!("  export PANORELAY_HTTP={}", pages.join(","));
    say!("  export PANORELAY_TOKEN={token}");
    say!("  {program} publish --call hall");
    say!("  {program} watch --call hall");
    say!("  {program} status\n");
    say!(
        "In a browser: http://{}/?call=hall#token={}\n",
        pages[0],
        cluster.token(&[Right::Speak])?
    );
    say!("Kill a relay's process, and the picture goes on.");
    say!("Logs are in {}. Ctrl-C removes everything.", cluster.plan().folder.display());
    Ok(())
}
