//! Which archive it is, and which relays share it.
//!
//! A name does not say: a share that is not mounted is an empty folder, which takes every write. So
//! the first relay gives the archive a random identity, which each reads around all that it does
//! there. Each also signs in, and says whether the archive would be lost with it.

use std::sync::{Arc, Mutex};
use std::{fs, io};

use object_store::Result;
use object_store::path::Path;
use panorelay_proto::member::RelayId;
use panorelay_recorder::Survey;

use super::binding::{ArchiveUser, Binding, Known, PIN};
use super::mount::Place;
use super::{Archive, ArchiveError, requests};
use crate::recording::identity::replace_durably;

const IDENTITY: &str = "identity";
const RELAYS: &str = "relays";
const APART: &str = "apart";
const OWN_DISK: &str = "own-disk";

impl Archive {
    /// The same archive as one relay uses it, which from now on notices if it is not the same.
    pub fn used_by(self, user: ArchiveUser) -> io::Result<Self> {
        let identity = match user.recordings.as_ref().map(|it| fs::read_to_string(it.join(PIN))) {
            Some(Err(error)) if error.kind() == io::ErrorKind::NotFound => None,
            pinned => pinned.transpose()?.map(|text| text.trim().to_owned()),
        };
        let known = Mutex::new(Known { is_pinned: identity.is_some(), identity });
        Ok(Self { binding: Some(Arc::new(Binding { user, known })), ..self })
    }

    /// Fails if the relay with this folder has moved recordings to an archive. If it ran without one,
    /// readers might not know to look there.
    pub fn ensure_not_needed(recordings: &std::path::Path) -> Result<(), ArchiveError> {
        let pin = recordings.join(PIN);
        if !pin.exists() {
            return Ok(());
        }
        Err(ArchiveError::Unusable(format!(
            "this relay has moved recordings to an archive, so it needs --archive. To give them up, remove {}",
            pin.display()
        )))
    }

    /// Whether its relay has dropped frames for it, or for another.
    pub(super) fn is_pinned(&self) -> bool {
        self.binding.as_ref().is_some_and(|binding| binding.known().is_pinned)
    }

    async fn read_identity(&self) -> Result<Option<String>> {
        let bytes = self.get(&IDENTITY.into()).await?;
        Ok(bytes.map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned()))
    }

    /// Fails unless it is the archive that its relay knows.
    pub(super) async fn identify(&self) -> Result<()> {
        let Some(binding) = &self.binding else { return Ok(()) };
        let is_new = binding.known().identity.is_none();
        if is_new {
            // An older archive may be too full to be given one, and only a deletion can mend that.
            return match self.survey().await {
                Err(error) if !requests::is_full(&error) => Err(error),
                _ => Ok(()),
            };
        }
        binding.expect(self.read_identity().await?.as_deref())
    }

    /// Writes the identity again, lest a bucket's lifecycle rule remove it for its age.
    pub(super) async fn renew_identity(&self) -> Result<()> {
        match self.read_identity().await? {
            Some(identity) if self.folder.is_none() => {
                self.put(&IDENTITY.into(), (identity + "\n").into()).await
            }
            _ => Ok(()),
        }
    }

    /// Has the relay remember for good which archive it is about to drop frames for.
    pub(super) async fn pin(&self) {
        let Some(binding) = self.binding.clone().filter(|it| !it.known().is_pinned) else { return };
        let write = move || -> io::Result<()> {
            let mut known = binding.known();
            if let Some((path, identity)) = binding.pin_file().zip(known.identity.as_ref()) {
                replace_durably(&path, format!("{identity}\n").as_bytes())?;
                known.is_pinned = true;
            }
            Ok(())
        };
        // Dropping frames is what frees a full disk, so it does not wait for this to work.
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!("cannot note the archive's identity: {error}");
        }
    }

    /// Identifies the archive, signs in if need be, and sees who else has.
    pub(super) async fn survey(&self) -> Result<Survey> {
        let Some(binding) = &self.binding else { return Ok(Survey::default()) };
        let mut found = self.read_identity().await?;
        if found.is_none() && binding.known().identity.is_none() {
            let identity = format!("{:032x}\n", fastrand::u128(..));
            self.create(&IDENTITY.into(), identity.into()).await?;
            found = self.read_identity().await?;
        }
        if let (Some(_), known @ Known { is_pinned: false, .. }) = (&found, &mut *binding.known()) {
            known.identity = found.clone();
        }
        binding.expect(found.as_deref())?;

        let ArchiveUser { relay, recordings, trusts_folder, says_apart } = binding.user.clone();
        let place = match self.folder.clone() {
            _ if trusts_folder => Place::Apart(None),
            Some(folder) => {
                self.blocking(move || Place::of(&folder, recordings.as_deref())).await?
            }
            None => self.endpoint.as_deref().map_or(Place::Apart(None), Place::of_endpoint),
        };
        let mark = |word| Path::from_iter([RELAYS, &format!("{relay}.{word}")]);
        let (mine, stale, server) = match place {
            Place::Here => (OWN_DISK, APART, None),
            Place::Apart(server) => (APART, OWN_DISK, server),
        };
        let (mine, stale, mut marks) = (mark(mine), mark(stale), self.paths(&RELAYS.into()).await?);
        if !marks.contains(&mine) {
            self.put(&mine, "".into()).await?;
            marks.push(mine);
        }
        if marks.contains(&stale) {
            self.remove(std::slice::from_ref(&stale)).await?;
            marks.retain(|mark| *mark != stale);
        }
        let signed = |word| {
            let relay = |mark: &Path| {
                let (relay, said) = mark.filename()?.split_once('.')?;
                relay.parse().ok().filter(|_| said == word).map(RelayId)
            };
            marks.iter().filter_map(relay).collect()
        };
        let is_vouched_for = self.folder.is_none() || trusts_folder;
        let is_providers = self.folder.is_none() && self.endpoint.is_none();
        Ok(Survey {
            identity: found.unwrap_or_default(),
            apart_from: signed(APART),
            on_disk_of: signed(OWN_DISK),
            server,
            is_bucket: self.folder.is_none(),
            is_vouched_for,
            is_said_apart: is_providers || trusts_folder || says_apart,
        })
    }
}
