//! The static member list: a file with a line of JSON for each relay, as `relay` prints it.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use panorelay_core::member::Member;

use super::Control;

/// How soon an edit is noticed.
const READ_EVERY: Duration = Duration::from_millis(200);

/// A member list that cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("member list {0}: {1}")]
pub struct MembersError(PathBuf, String);

/// Reads a member list.
pub fn read_members(path: &Path) -> Result<Vec<Member>, MembersError> {
    let error = |why: String| MembersError(path.into(), why);
    let text = fs::read_to_string(path).map_err(|why| error(why.to_string()))?;
    let mut members: Vec<Member> = Vec::new();
    for member in serde_json::Deserializer::from_str(&text).into_iter::<Member>() {
        let member = member.map_err(|why| error(why.to_string()))?;
        if member.ports.is_empty() || members.iter().any(|other| other.id == member.id) {
            return Err(error(format!("relay {} is listed twice, or has no ports", member.id)));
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
