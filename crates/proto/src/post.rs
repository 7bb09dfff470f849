//! What is written in a call: messages, questions to the guide, and news of notes. Each is a *post*.
//!
//! A viewer's machine only numbers, repeats and filters them. To it they are opaque JSON, which keeps the player small.

use serde::{Deserialize, Serialize};

use crate::decisions::{Run, RunMark};
use crate::room::{MAX_NAME_CHARS, ParticipantId, Turn};
use crate::unit::TakeId;

/// The longest message.
pub const MAX_TEXT_CHARS: usize = 500;
/// The largest post, as JSON. News of a note comes near it.
pub const MAX_POST_BYTES: usize = 8192;

/// Who reads a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Readers {
    /// All who are in the call.
    Everyone,
    /// The guides, the owner and its sender.
    Guide,
}

/// A message as its sender writes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// Plain text.
    pub text: String,
    /// Who is to read it.
    pub to: Readers,
    /// From a guide who shows a question to everyone: the name of who asked it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asker: Option<String>,
}

impl Draft {
    /// It without control characters, if it is then within the limits.
    pub fn tidy(self) -> Result<Self, PostRefusal> {
        let text = plain_text(&self.text);
        if text.is_empty() {
            return Err(PostRefusal::Empty);
        }
        if text.chars().count() > MAX_TEXT_CHARS {
            return Err(PostRefusal::TooLong);
        }
        Ok(Self { text, to: self.to, asker: self.asker.as_deref().map(plain_name) })
    }

    /// It as a viewer sends it.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }

    /// Reads and [tidies](Self::tidy) what a viewer has sent.
    pub fn from_json(json: &str) -> Result<Self, PostRefusal> {
        serde_json::from_str::<Self>(json).map_err(|_| PostRefusal::Malformed)?.tidy()
    }
}

/// A text without the space around it, and with no control character but line feeds.
pub fn plain_text(text: &str) -> String {
    let spaced = text.chars().map(|it| if it == '\t' { ' ' } else { it });
    let kept: String = spaced.filter(|&it| it == '\n' || !it.is_control()).collect();
    kept.trim().to_owned()
}

/// What may be shown of a name.
pub fn plain_name(name: &str) -> String {
    name.chars().filter(|it| !it.is_control()).take(MAX_NAME_CHARS).collect()
}

/// What a post says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Content {
    /// A message.
    Message {
        /// What its sender calls itself.
        name: String,
        /// Whether that is a guide or the owner.
        leads: bool,
        /// What it has written.
        #[serde(flatten)]
        draft: Draft,
    },
    /// A note has been saved or deleted. This replaces earlier news of that note.
    Note {
        /// The note's id.
        id: String,
        /// Its version, or the highest number if it has been deleted.
        version: u64,
        /// The take whose viewers are told, while it is live. All are told of a deletion.
        take: TakeId,
        /// When it was first written, in milliseconds since 1970.
        made_ms: u64,
        /// The note as the API gives it, or null if it has been deleted.
        note: serde_json::Value,
    },
}

/// One post. Its sender and its turn name it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Post {
    /// Its sender's seat, or [`ParticipantId::OWNER`].
    pub from: ParticipantId,
    /// A random number for its sender's page, and one that grows with each of that page's posts.
    pub turn: Turn,
    /// When its first relay took it, on the call's clock: about in milliseconds since 1970.
    pub at_ms: u64,
    /// What it says.
    #[serde(flatten)]
    pub content: Content,
}

impl Post {
    /// It as viewers are sent it.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }

    /// Reads what a viewer has been sent.
    pub fn from_json(json: &str) -> Option<Self> {
        serde_json::from_str(json).ok()
    }

    /// Who may read it.
    pub fn readers(&self) -> Readers {
        match &self.content {
            Content::Message { draft, .. } => draft.to,
            Content::Note { .. } => Readers::Everyone,
        }
    }

    /// Whether it is a guide's or the owner's, which no crowd can keep out.
    pub fn leads(&self) -> bool {
        !matches!(self.content, Content::Message { leads: false, .. })
    }
}

/// Why a post has not been sent. Viewers are told its [code](Self::code).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each has its words")]
pub enum PostRefusal {
    #[error("the message cannot be read")]
    Malformed,
    #[error("the message is empty")]
    Empty,
    #[error("a message has at most {MAX_TEXT_CHARS} characters")]
    TooLong,
    #[error("its sender has been muted")]
    Muted,
    #[error("in a tour, only guides write to everyone")]
    Tour,
    #[error("its sender has written too many: try again in a few seconds")]
    TooFast,
    #[error("the call has too many messages at present: try again later")]
    Busy,
    #[error("the call is not live")]
    NotLive,
}

impl PostRefusal {
    /// Its name in snake case.
    pub fn code(self) -> String {
        let name = serde_json::to_value(self).expect("it is plain data");
        name.as_str().unwrap_or_default().to_owned()
    }
}

/// What a viewer reports of a post that no relay has confirmed or refused in time.
pub const UNCONFIRMED: &str = "unconfirmed";

/// A relay's answer to a call's owner, who writes and reads at the call's ingest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OwnerAnswer {
    /// The relay has yet to find the call, or to have the post confirmed. Ask again.
    Pending,
    /// This other relay is the call's ingest.
    Elsewhere(crate::member::RelayId),
    /// Another post has the page of this one's turn. Ask again with another.
    Taken,
    /// The post has not been sent.
    Refused(PostRefusal),
    /// The post that has been sent, or all that are kept if none was given.
    Posts(Vec<Post>),
}

/// The messages that one relay has of a call.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptMessages {
    /// The call's latest run, as far as it knows.
    pub run: Run,
    /// In the order in which it has learned of them, each with the run in which it was written.
    pub messages: Vec<(Post, RunMark)>,
    /// The relays that it has lately seen to have a part in the call.
    pub met: std::collections::BTreeSet<crate::member::RelayId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tidy(text: &str) -> Result<String, PostRefusal> {
        Draft { text: text.into(), to: Readers::Guide, asker: None }.tidy().map(|it| it.text)
    }

    #[test]
    fn a_draft_keeps_its_lines_and_its_markup_and_is_refused_if_empty_or_too_long() {
        assert_eq!(tidy(" <b>\ta\u{1b}\r\nb\0 ").as_deref(), Ok("<b> a\nb"));
        assert_eq!(tidy(" \n\u{7}"), Err(PostRefusal::Empty));
        assert!(tidy(&"é".repeat(MAX_TEXT_CHARS)).is_ok());
        assert_eq!(tidy(&"é".repeat(MAX_TEXT_CHARS + 1)), Err(PostRefusal::TooLong));
        assert_eq!(Draft::from_json("[").map_err(PostRefusal::code), Err("malformed".into()));
    }
}
