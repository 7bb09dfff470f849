//! Keeps the calls' links and the key file in step: each link that is shown works, and no other.
//!
//! A change is first written to the calls, and the key file follows from those. So one that a crash
//! or a full disk cuts short is finished later.

use std::path::PathBuf;
use std::sync::Arc;
use std::{io, mem};

use panorelay_node::keys::{Keys, REPLACED, REVOKED};
use panorelay_node::typed_file;
use panorelay_proto::access::{Authority, Right, Withdrawal};
use panorelay_proto::call::CallName;
use parking_lot::Mutex;

use crate::calls::{Call, Calls};
use crate::data;

pub struct Links {
    /// Where relays read the keys, and the tokens that are revoked.
    file: PathBuf,
    keys: Arc<Keys>,
    calls: Arc<Calls>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The text of the key file with which the calls are in step.
    settled: Option<String>,
    /// The last error that was logged.
    said: Option<String>,
}

impl Links {
    pub fn new(file: PathBuf, keys: Arc<Keys>, calls: Arc<Calls>) -> Self {
        Self { file, keys, calls, state: Mutex::default() }
    }

    /// Follows any change of the key file. While that is invalid, its last good contents stay in
    /// use, and the log says so.
    pub fn keep_true(&self) {
        let mut state = self.state.lock();
        let why = self.settle(&mut state).err().map(|error| error.to_string());
        if why.is_some() && why != state.said {
            tracing::error!(why, "the links do not follow the key file");
        }
        state.said = why;
    }

    /// Gives a call a new link for viewers. Those who came by the old one stay.
    pub fn replace(&self, name: &CallName) -> io::Result<()> {
        self.change(name, |call| self.renew(name, call, Right::Speak))
    }

    /// Deletes a call, and revokes its links.
    pub fn delete(&self, name: &CallName) -> io::Result<()> {
        self.change(name, |call| call.deleted = true)
    }

    fn change(&self, name: &CallName, change: impl FnOnce(&mut Call)) -> io::Result<()> {
        let mut state = self.state.lock();
        self.settle(&mut state)?;
        self.calls.update(name, change)?;
        state.settled = None;
        self.settle(&mut state)
    }

    fn settle(&self, state: &mut State) -> io::Result<()> {
        let mut text = typed_file::read(&self.file)?;
        if state.settled.as_ref() == Some(&text) {
            return Ok(());
        }
        state.settled = None;
        self.adopt(&text)?;
        let mut lines = String::new();
        for (name, call) in self.calls.all() {
            lines.extend(self.missing_lines(&call));
            for (token, right) in
                [(call.viewer_token, Right::Speak), (call.guide_token, Right::Guide)]
            {
                if !call.deleted && self.keys.withdrawal(&token, Right::Watch).is_some() {
                    self.calls.update(&name, |call| self.renew(&name, call, right))?;
                }
            }
        }
        if !lines.is_empty() {
            // Renewing takes time, and an edit made meanwhile must not be overwritten.
            if typed_file::read(&self.file)? != text {
                return Err(io::Error::other("the key file is being edited: try again"));
            }
            text = format!("{}\n{lines}", text.trim_end());
            data::replace(&self.file, &text)?;
            self.adopt(&text)?;
        }
        state.settled = Some(text);
        Ok(())
    }

    /// What the key file has yet to say of a call's tokens. Those who came in by a link that has been
    /// replaced may stay, until the call is deleted.
    fn missing_lines(&self, call: &Call) -> impl Iterator<Item = String> {
        let present = [&call.viewer_token, &call.guide_token].into_iter().filter(|_| call.deleted);
        call.former_tokens.iter().chain(present).filter_map(|token| {
            match (self.keys.withdrawal(token, Right::Watch), call.deleted) {
                (None | Some(Withdrawal::Replaced), true) => Some(format!("{REVOKED}{token}\n")),
                (None, false) => Some(format!("{REPLACED}{token}\n")),
                _ => None,
            }
        })
    }

    fn adopt(&self, text: &str) -> io::Result<()> {
        let invalid = |why| io::Error::other(format!("keys in {}: {why}", self.file.display()));
        if self.keys.replace(Keys::parse(text).map_err(invalid)?) {
            tracing::info!("keys reloaded");
        }
        Ok(())
    }

    /// Gives the guide's or the viewers' link a new token.
    fn renew(&self, name: &CallName, call: &mut Call, right: Right) {
        let new = self.keys.issue_link(name, right, call.expires_s);
        let token =
            if right == Right::Guide { &mut call.guide_token } else { &mut call.viewer_token };
        call.former_tokens.push(mem::replace(token, new));
    }
}
