//! A member list as a file, with a line of JSON for each relay. A `#` starts a comment.

use std::path::{Path, PathBuf};

use std::{fs, io};

use panorelay_proto::member::Member;

use crate::typed_file;

/// A member list that cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("member list {0}: {1}")]
pub struct MembersError(PathBuf, String);

/// Reads one relay's record, as the catalog has it.
pub fn parse_member(json: &[u8]) -> Result<Member, String> {
    checked(serde_json::from_slice(json).map_err(|why| why.to_string())?)
}

fn checked(member: Member) -> Result<Member, String> {
    let id = member.id;
    member.is_valid().then_some(member).ok_or(format!("relay {id} has absurd ports or capacity"))
}

/// Reads a line of a member list. The error follows "line 3".
fn parse_line(line: &str) -> Result<Member, String> {
    let mut values = serde_json::Deserializer::from_str(line).into_iter();
    let Some(value) = values.next().filter(|_| line.starts_with('{')) else {
        return Err(": expected the JSON that a relay prints when it starts, or a # comment".into());
    };
    let member = value.map_err(|error: serde_json::Error| match error.to_string() {
        _ if error.is_eof() => ": it breaks off, but each relay must be whole on one line".into(),
        why => {
            let cause = why.rsplit_once(" at line ").map_or(&*why, |(cause, _)| cause);
            format!(", column {}: {cause}", error.column())
        }
    })?;
    match line[values.byte_offset()..].trim_start().chars().next() {
        None | Some('#') => checked(member).map_err(|why| format!(": {why}")),
        Some(other) => Err(format!(": only a # comment may follow the relay, and not {other:?}")),
    }
}

/// Reads a member list.
pub fn read_members(path: &Path) -> Result<Vec<Member>, MembersError> {
    let error = |why: String| MembersError(path.into(), why);
    let text = typed_file::read(path).map_err(|why| error(why.to_string()))?;
    let mut members: Vec<Member> = Vec::new();
    for (number, line) in typed_file::lines(&text) {
        let member = parse_line(line).map_err(|why| error(format!("line {number}{why}")))?;
        if members.iter().any(|other| other.id == member.id) {
            return Err(error(format!("line {number}: relay {} is listed twice", member.id)));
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
