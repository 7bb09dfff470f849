//! Keeps a spooled take out of a cluster that merely has the addresses of its own.

/// Whether an uploader's homes are of its take's cluster, which is known by the number of its catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cluster {
    /// They are, and may have said its number.
    Own(Option<u64>),
    /// They are if they say this number. Until then they are told nothing of the take.
    Expected(u64),
    Other,
}

impl Cluster {
    /// Takes in the number that a home has said.
    pub fn on_catalog(&mut self, catalog: u64) {
        *self = match *self {
            Self::Own(_) => Self::Own(Some(catalog)),
            Self::Expected(expected) if expected == catalog => Self::Own(Some(catalog)),
            Self::Expected(_) | Self::Other => Self::Other,
        };
    }

    pub fn is_own(self) -> bool {
        matches!(self, Self::Own(_))
    }

    pub fn catalog(self) -> Option<u64> {
        match self {
            Self::Own(catalog) => catalog,
            Self::Expected(catalog) => Some(catalog),
            Self::Other => None,
        }
    }
}
