//! `panorelay demo`: three relays, the built-in scene, and a link to watch it by.

use std::net::{Ipv4Addr, TcpListener};
use std::process::{Command, ExitCode, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::ensure;
use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::http::header::ACCESS_CONTROL_ALLOW_ORIGIN;
use axum::middleware::map_request;
use axum::response::Redirect;
use axum::routing::{get, post};
use console::style;
use panorelay_node::local::{LocalCluster, Plan, Process};
use panorelay_node::origin::require_local;
use panorelay_proto::access::Right;

use crate::failure::Outcome;
use crate::output::say;
use crate::signals::{ASK_EVERY, Stop};

const RELAYS: usize = 3;
const CALL: &str = "hall";
/// How long a killed relay stays dead.
const DOWN_TIME: Duration = Duration::from_secs(3);

/// Start three relays and a camera, and print a link for your browser
#[derive(clap::Args)]
pub struct Args {
    /// More arguments for `publish`, such as a 360 video in place of the built-in scene
    #[arg(last = true)]
    publish: Vec<String>,
}

pub fn run(args: Args) -> Outcome {
    let stop = Stop::listen()?;
    let folder = tempfile::Builder::new().prefix("panorelay-").tempdir()?;
    let plan = Plan::new(env::current_exe()?, folder.path().into(), RELAYS);
    let mut cluster = LocalCluster::start(Plan { threads: 1, keyed: true, ..plan })?;
    let guide = cluster.token(&[Right::Guide])?;
    let guide = format!("http://{}/?call={CALL}&guide&video=off#token={guide}", cluster.http(0));
    let (port, victims) = take_orders(guide)?;
    let mut camera = start_camera(&cluster, &args.publish)?;

    let mut announced = false;
    let mut down_since = [None; RELAYS];
    while !stop.is_asked() {
        ensure!(camera.is_running() || stop.is_asked(), "the camera has stopped");
        if !announced && has_camera(&cluster) {
            describe(&cluster, port)?;
            announced = true;
        }
        if let Ok(relay) = victims.recv_timeout(ASK_EVERY) {
            cluster.kill(relay)?;
        }
        for (relay, since) in down_since.iter_mut().enumerate() {
            if since.is_none() && !cluster.is_running(relay) {
                say!("{}", style(format!("Relay {relay} is dead.")).red());
                *since = Some(Instant::now());
            }
            if since.take_if(|since| since.elapsed() > DOWN_TIME).is_some() {
                cluster.restart(relay)?;
                say!("Relay {relay} is back, as process {}.", cluster.pid(relay));
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn start_camera(cluster: &LocalCluster, more: &[String]) -> anyhow::Result<Process> {
    let entries: Vec<_> = cluster.entries().iter().map(ToString::to_string).collect();
    let mut command = Command::new(&cluster.plan().program);
    command.args(["publish", "--call", CALL, "--relay", &entries.join(",")]).args(more);
    command.env("PANORELAY_TOKEN", cluster.token(&[Right::Publish])?);
    say!("Starting the camera. A scene that is new to it takes a minute or two.");
    // The camera's progress lines would scroll the link away.
    Ok(Process(command.stdout(Stdio::null()).spawn()?))
}

fn has_camera(cluster: &LocalCluster) -> bool {
    let shards = (0..RELAYS).flat_map(|relay| cluster.status(relay)).flat_map(|it| it.shards);
    shards.flat_map(|it| it.shard.calls).any(|call| call.camera)
}

/// Serves the page's "Kill my relay" button, and its way to the `guide`'s link. Returns the port,
/// and the relays to be killed.
fn take_orders(guide: String) -> anyhow::Result<(u16, Receiver<usize>)> {
    let (orders, victims) = mpsc::sync_channel(RELAYS);
    let kill = async move |Path(relay): Path<usize>| {
        let taken = relay < RELAYS && orders.try_send(relay).is_ok();
        let status = if taken { StatusCode::ACCEPTED } else { StatusCode::NOT_FOUND };
        (status, [(ACCESS_CONTROL_ALLOW_ORIGIN, "*")])
    };
    let router = Router::new()
        .route("/kill/{relay}", post(kill))
        .route("/guide", get(Redirect::temporary(&guide)))
        .layer(map_request(require_local));
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    listener.set_nonblocking(true)?;
    let port = listener.local_addr()?.port();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let serve = async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
    thread::spawn(move || runtime.block_on(serve));
    Ok((port, victims))
}

fn describe(cluster: &LocalCluster, port: u16) -> std::io::Result<()> {
    let token = cluster.token(&[Right::Speak])?;
    let link = format!("http://{}/?call={CALL}&demo={port}#token={token}", cluster.http(0));
    say!("\n{}", style("Three relays and a camera are running. Open this:").bold());
    say!("\n  {}\n", style(link).cyan().underlined());
    say!("Drag to look around, and press I to see the tiles.");
    say!("The panel at the lower left slows your link, and kills the relay that you are on.");
    say!("\nIn a second window, be the guide: talk, see where people look, and turn their heads.");
    let link = format!("http://127.0.0.1:{port}/guide");
    say!("\n  {}\n", style(link).cyan().underlined());
    say!("Ctrl-C stops everything.\n");
    Ok(())
}
