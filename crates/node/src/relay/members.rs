//! A member list as a file, with a line of JSON for each relay.

use std::path::{Path, PathBuf};

use std::{fs, io};

use panorelay_proto::member::Member;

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
    write_member_lines(path, members)
}

/// The same, for lines that may have more fields than a member.
pub(crate) fn write_member_lines(path: &Path, members: &[impl serde::Serialize]) -> io::Result<()> {
    let lines = members.iter().map(|member| Ok(serde_json::to_string(member)? + "\n"));
    let draft = path.with_extension("draft");
    fs::write(&draft, lines.collect::<io::Result<String>>()?)?;
    fs::File::open(&draft)?.sync_all()?;
    fs::rename(draft, path)?;
    fs::File::open(path.with_file_name(".")).and_then(|folder| folder.sync_all()).ok();
    Ok(())
}
