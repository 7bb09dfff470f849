//! How a relay learns who else is in the cluster.

use std::path::{Path, PathBuf};

use panorelay_node::etcd::Membership;
use panorelay_node::relay::{Relay, read_members};
use panorelay_node::vital;
use panorelay_proto::member::{Member, RelayId};
use tokio::sync::oneshot;

use crate::catalog::Location;
use crate::failure::bad_input;

/// Where a relay keeps the last known members among its recordings.
const MEMBERS: &str = "members.jsonl";

#[derive(clap::Args)]
#[command(next_help_heading = "Membership")]
#[group(id = "membership")]
pub struct Args {
    /// Without etcd: the static list, with each relay's line; edits take effect at once [default:
    /// alone]. With etcd: where it keeps the last known list [default: beside its recordings]
    #[arg(long, value_name = "FILE")]
    members: Option<PathBuf>,
    #[command(flatten)]
    pub store: Location,
}

impl Args {
    /// A relay's entry in the member list's file, if it has one.
    pub fn listed(&self, relay: RelayId) -> anyhow::Result<Option<Member>> {
        let members = match self.members.as_deref().map(read_members) {
            Some(Err(error)) if !self.store.is_etcd() => return Err(bad_input(error)),
            members => members.into_iter().flatten().flatten(),
        };
        Ok(members.into_iter().find(|member| member.id == relay))
    }

    /// The relays that it knew of when it last ran.
    pub fn last_known(&self, recordings: Option<&Path>) -> Vec<Member> {
        self.file(recordings).and_then(|path| read_members(&path).ok()).unwrap_or_default()
    }

    fn file(&self, recordings: Option<&Path>) -> Option<PathBuf> {
        self.members.clone().or(recordings.map(|it| it.join(MEMBERS)))
    }

    /// Starts following the member list. Returns what to call when the relay leaves for good.
    pub fn join<'a>(
        &self,
        relay: &'a Relay,
        recordings: Option<&Path>,
    ) -> anyhow::Result<impl FnOnce() + use<'a>> {
        let (control, _entered) = (relay.control().clone(), relay.runtime().enter());
        let (leave, leaving) = oneshot::channel::<()>();
        let mut in_etcd = None;
        if self.store.is_etcd() {
            let last_known = self.file(recordings);
            let membership = Membership::new(self.store.etcd_config(last_known), control);
            in_etcd = Some(vital::task("members", membership.map_err(bad_input)?.run(leaving)));
        } else if let Some(path) = self.members.clone() {
            vital::task("members", async move { control.follow_members(&path).await });
        } else {
            control.set_members(vec![control.member()]);
        }
        Ok(move || {
            drop(leave);
            in_etcd.map(|task| relay.runtime().block_on(task));
        })
    }
}
