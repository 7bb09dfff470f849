//! Where a relay's member list comes from: etcd, or a file with a line of JSON for each relay.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use panorelay_proto::member::Member;

use super::Control;
use crate::etcd::Listed;

/// How soon an edit is noticed.
const READ_EVERY: Duration = Duration::from_millis(200);

/// A member list that cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("member list {0}: {1}")]
pub struct MembersError(PathBuf, String);

/// Reads one relay's record: a line of a member list, or a value in etcd.
pub fn parse_member(json: &[u8]) -> Result<Member, String> {
    let member: Member = serde_json::from_slice(json).map_err(|why| why.to_string())?;
    let id = member.id;
    member.is_valid().then_some(member).ok_or(format!("relay {id} has absurd ports or capacity"))
}

/// Reads a member list.
pub fn read_members(path: &Path) -> Result<Vec<Member>, MembersError> {
    let error = |why: String| MembersError(path.into(), why);
    let text = fs::read_to_string(path).map_err(|why| error(why.to_string()))?;
    let mut members: Vec<Member> = Vec::new();
    for line in text.lines().filter(|line| !line.trim().is_empty()) {
        let member = parse_member(line.as_bytes()).map_err(error)?;
        if members.iter().any(|other| other.id == member.id) {
            return Err(error(format!("relay {} is listed twice", member.id)));
        }
        members.push(member);
    }
    Ok(members)
}

/// Replaces a member list, so that no reader sees half of it.
pub fn write_members(path: &Path, members: &[Member]) -> io::Result<()> {
    let lines = members.iter().map(|member| Ok(serde_json::to_string(member)? + "\n"));
    let draft = path.with_extension("draft");
    fs::write(&draft, lines.collect::<io::Result<String>>()?)?;
    fs::File::open(&draft)?.sync_all()?;
    fs::rename(draft, path)
}

impl Control {
    /// Follows a member list for ever. While the file is broken, the last good list stands.
    pub async fn follow_members(&self, path: &Path) {
        let mut last = None;
        loop {
            let read = tokio::task::block_in_place(|| read_members(path));
            match &read {
                _ if last.as_ref() == Some(&read) => {}
                Ok(members) => self.set_members(members.clone()),
                Err(error) => tracing::warn!("{error}"),
            }
            last = Some(read);
            tokio::time::sleep(READ_EVERY).await;
        }
    }
}

impl Listed for Control {
    fn member(&self) -> Member {
        self.member()
    }

    fn set_members(&self, members: Vec<Member>) {
        let working = members.iter().filter(|member| !member.draining).count();
        tracing::info!(listed = members.len(), working, "member list");
        self.set_members(members);
    }

    fn set_etcd_trouble(&self, trouble: Option<String>) {
        match (self.etcd_trouble.send_replace(trouble.clone()), trouble) {
            (before, Some(why)) if before.as_ref() != Some(&why) => {
                tracing::warn!(why, "not following etcd; the last known member list stands");
            }
            (_, None) => tracing::info!("following etcd"),
            (_, Some(_)) => {}
        }
    }
}
