//! The calls that the owner has made, kept in one JSON file.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::Context;
use panorelay_proto::call::CallName;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::data;

/// The most of a title that goes into a name, and so into the stream key that someone must type.
const MAX_STEM_LEN: usize = 12;

/// One call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub title: String,
    pub record: bool,
    /// Seconds since 1970.
    pub created_s: u64,
    /// When its stream key and its link stop working.
    pub expires_s: u64,
    /// What its links bear. They are kept so that the links stay the same.
    pub viewer_token: String,
    pub guide_token: String,
    /// The tokens that they bore before. Any that the keys would accept gets revoked.
    #[serde(default)]
    pub former_tokens: Vec<String>,
    /// A deleted call keeps its name, so that its old key and link never open a new call.
    #[serde(default)]
    pub deleted: bool,
    /// Who has closed it. No camera is admitted until it is opened again.
    #[serde(default)]
    pub closed_by: Option<ClosedBy>,
    /// A moment after each visit that was ended by hand and before the next, in milliseconds since
    /// 1970. No recording spans one.
    #[serde(default)]
    pub ends_ms: Vec<u64>,
}

/// Who has closed a call. The owner can open what the guide has closed, and not the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ClosedBy {
    Guide,
    Owner,
}

pub struct Calls {
    path: PathBuf,
    calls: Mutex<BTreeMap<CallName, Call>>,
}

impl Calls {
    pub fn load(path: PathBuf) -> anyhow::Result<Self> {
        let calls = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeMap::new()),
            read => read.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        };
        let calls = calls.with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path, calls: Mutex::new(calls) })
    }

    /// A call, unless it is deleted.
    pub fn get(&self, name: &CallName) -> Option<Call> {
        self.calls.lock().get(name).filter(|call| !call.deleted).cloned()
    }

    /// A call, even if it is deleted, if one of its links has ever borne this token.
    pub fn get_by_link(&self, name: &CallName, token: &str) -> Option<Call> {
        let calls = self.calls.lock();
        let call = calls.get(name)?;
        let mut tokens = call.former_tokens.iter().chain([&call.viewer_token, &call.guide_token]);
        tokens.any(|it| it.as_bytes().ct_eq(token.as_bytes()).into()).then(|| call.clone())
    }

    /// A call's title, even if it is deleted.
    pub fn title(&self, name: &CallName) -> String {
        self.calls.lock().get(name).map_or(name.to_string(), |call| call.title.clone())
    }

    /// The calls that are not deleted, newest first.
    pub fn list(&self) -> Vec<(CallName, Call)> {
        let mut calls: Vec<_> = self.calls.lock().clone().into_iter().collect();
        calls.retain(|(_, call)| !call.deleted);
        calls.sort_by_key(|(_, call)| std::cmp::Reverse(call.created_s));
        calls
    }

    /// Adds the call that `make` returns, under a new name that resembles `title`.
    pub fn add(
        &self,
        title: &str,
        make: impl FnOnce(&CallName) -> Call,
    ) -> io::Result<(CallName, Call)> {
        self.change(|calls| {
            let stem = stem(title);
            let names =
                [stem.clone()].into_iter().chain((2..).map(|number| format!("{stem}{number}")));
            let name = names.flat_map(|name| name.parse()).find(|name| !calls.contains_key(name));
            let name: CallName = name.expect("numbers do not run out");
            let call = make(&name);
            calls.insert(name.clone(), call.clone());
            (name, call)
        })
    }

    /// Every call, deleted ones too.
    pub fn all(&self) -> BTreeMap<CallName, Call> {
        self.calls.lock().clone()
    }

    /// Changes a call, if there is one of that name.
    pub fn update(&self, name: &CallName, update: impl FnOnce(&mut Call)) -> io::Result<()> {
        self.change(|calls| calls.get_mut(name).map_or((), update))
    }

    /// Makes a change take effect once it is on disk, and not if it cannot be.
    fn change<T>(&self, change: impl FnOnce(&mut BTreeMap<CallName, Call>) -> T) -> io::Result<T> {
        let mut calls = self.calls.lock();
        let mut changed = calls.clone();
        let result = change(&mut changed);
        data::replace(&self.path, &serde_json::to_string_pretty(&changed)?)?;
        *calls = changed;
        Ok(result)
    }
}

/// The first words of a title, in lower-case ASCII with hyphens.
fn stem(title: &str) -> String {
    let (title, mut stem) = (deunicode::deunicode(title), String::new());
    for word in title.split(|c: char| !c.is_ascii_alphanumeric()).filter(|word| !word.is_empty()) {
        if stem.is_empty() {
            stem = word[..word.len().min(MAX_STEM_LEN)].into();
        } else if stem.len() + word.len() < MAX_STEM_LEN {
            stem = format!("{stem}-{word}");
        } else {
            break;
        }
    }
    if stem.is_empty() { "call".into() } else { stem.to_ascii_lowercase() }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_is_short_and_plain_whatever_the_title() {
        let titles = ["Block B, third floor", "../../etc", "?!", "Reinforcements", "Büro Süd"];
        assert_eq!(titles.map(super::stem), ["block-b", "etc", "call", "reinforcemen", "buro-sud"]);
    }
}
